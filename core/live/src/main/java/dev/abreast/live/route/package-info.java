/** Finds the views that a change concerns. */
@NullMarked
package dev.abreast.live.route;

import org.jspecify.annotations.NullMarked;
