/** The property indexes that each node builds for its own queries, and drops when they are idle. */
@NullMarked
package dev.abreast.graph.index;

import org.jspecify.annotations.NullMarked;
