/** The stored form of a graph. */
@NullMarked
package dev.abreast.graph.checkpoint;

import org.jspecify.annotations.NullMarked;
