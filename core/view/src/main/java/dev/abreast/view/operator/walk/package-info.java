/**
 * What lookups and searches both need to go through the graph: the edges to follow, a position
 * among them, the tests of an element, and who has read what.
 */
@NullMarked
package dev.abreast.view.operator.walk;

import org.jspecify.annotations.NullMarked;
