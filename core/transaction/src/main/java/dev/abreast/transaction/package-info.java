/**
 * Runs the guards by query and the Cypher writes of a commit, at its place in the log.
 *
 * <p>Every voter runs them, so each must take the very same steps: then they agree on the outcome,
 * on the error that comes first, and on whether the budget lasts. Three rules see to that.
 *
 * <ol>
 *   <li>A {@link dev.abreast.transaction.Program}'s plans follow from its text alone.
 *   <li>Whatever the graph lists is sorted by id before anything looks at it.
 *   <li>The {@link dev.abreast.transaction.Budget} counts what the data holds, and never what this
 *       node did to find it.
 * </ol>
 *
 * <p>So a change to a plan, to a charge or to the meaning of a function changes outcomes, and needs
 * a new feature level.
 */
@NullMarked
package dev.abreast.transaction;

import org.jspecify.annotations.NullMarked;
