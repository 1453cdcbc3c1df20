/** Decides which versions of a group go out together. */
@NullMarked
package dev.abreast.live.cut;

import org.jspecify.annotations.NullMarked;
