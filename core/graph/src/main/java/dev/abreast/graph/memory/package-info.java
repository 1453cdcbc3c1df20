/** Off-heap pages, and the buffers, logs and hash tables that are built on them. */
@NullMarked
package dev.abreast.graph.memory;

import org.jspecify.annotations.NullMarked;
