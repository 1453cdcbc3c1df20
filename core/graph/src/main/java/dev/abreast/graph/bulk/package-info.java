/** Builds the checkpoint of a new graph from puts and links, by sorting them on many threads. */
@NullMarked
package dev.abreast.graph.bulk;

import org.jspecify.annotations.NullMarked;
