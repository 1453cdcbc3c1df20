/** How vertices, edges, names and values are laid out in cells. */
@NullMarked
package dev.abreast.graph.layout;

import org.jspecify.annotations.NullMarked;
