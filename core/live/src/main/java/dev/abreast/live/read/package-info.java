/** One-off reads, and the waits that they share with subscriptions. */
@NullMarked
package dev.abreast.live.read;

import org.jspecify.annotations.NullMarked;
