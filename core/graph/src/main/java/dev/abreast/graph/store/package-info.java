/** The parts of a graph put together, and reading them at one revision. */
@NullMarked
package dev.abreast.graph.store;

import org.jspecify.annotations.NullMarked;
