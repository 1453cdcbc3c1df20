/** Turns versions into the bytes that consoles get. Routing, upkeep and cuts know no format. */
@NullMarked
package dev.abreast.live.push;

import org.jspecify.annotations.NullMarked;
