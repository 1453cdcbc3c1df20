/** The property indexes that each node builds for its own queries. */
@NullMarked
package dev.abreast.graph.index;

import org.jspecify.annotations.NullMarked;
