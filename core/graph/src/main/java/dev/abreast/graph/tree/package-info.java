/** B-trees whose nodes are versioned cells. */
@NullMarked
package dev.abreast.graph.tree;

import org.jspecify.annotations.NullMarked;
