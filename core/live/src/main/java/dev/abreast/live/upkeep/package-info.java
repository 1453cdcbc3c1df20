/** Keeps views up to date, and decides which versions of a group go out together. */
@NullMarked
package dev.abreast.live.upkeep;

import org.jspecify.annotations.NullMarked;
