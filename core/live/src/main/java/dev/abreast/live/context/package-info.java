/** What all parts of one engine share. */
@NullMarked
package dev.abreast.live.context;

import org.jspecify.annotations.NullMarked;
