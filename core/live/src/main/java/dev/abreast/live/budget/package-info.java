/** The limits on the memory and the time that clients can take. */
@NullMarked
package dev.abreast.live.budget;

import org.jspecify.annotations.NullMarked;
