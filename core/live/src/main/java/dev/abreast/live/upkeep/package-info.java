/** Keeps views up to date: which one advances next, and on which thread. */
@NullMarked
package dev.abreast.live.upkeep;

import org.jspecify.annotations.NullMarked;
