/**
 * Turns a checked query into the steps of a plan.
 *
 * <p>Planning goes forwards, clause by clause, and gives every value a slot of its own. A variable
 * that a lookup finds is only a promise: when a later expression wants its id or a property, the
 * lookup offers that in a slot. A backward pass then drops whatever no step reads. So the graph is
 * read where the vertex is found, and the steps after it are plain functions of the row.
 *
 * <p>An aggregation or a limit ends those promises, because a property carried through it would
 * make each write redo the whole group. What is read after that is tracked row by row.
 *
 * <p>Statistics choose only the order of a pattern's steps. They never affect a result.
 */
@NullMarked
package dev.abreast.view.plan;

import org.jspecify.annotations.NullMarked;
