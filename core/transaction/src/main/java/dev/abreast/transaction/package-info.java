/**
 * Runs the guards by query and the Cypher writes of a commit.
 *
 * <p>A text becomes a {@link dev.abreast.transaction.Program} once. {@code Plans} orders the moves
 * of its patterns. {@code Terms}, {@code Clauses} and {@code Effects} then compile its expressions,
 * clauses and writes to objects that call each other.
 *
 * <p>From feature level 7 only the leader runs them, by the newest {@link
 * dev.abreast.cypher.value.Edition}, which may change freely. The log of an earlier level holds the
 * queries, so each voter must take the very same steps as that level's release did. Three rules see
 * to that.
 *
 * <ol>
 *   <li>A {@link dev.abreast.transaction.Program}'s plans follow from its text alone.
 *   <li>Whatever the graph lists is sorted by id before anything looks at it.
 *   <li>The {@link dev.abreast.transaction.Budget} counts what the data holds, and never what this
 *       node did to find it.
 * </ol>
 *
 * <p>So a change to a plan, to a charge or to the meaning of a function must leave the older
 * editions as they are.
 */
@NullMarked
package dev.abreast.transaction;

import org.jspecify.annotations.NullMarked;
