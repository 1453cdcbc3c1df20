/**
 * The state that turns changes of the graph into changes of a plan's rows. This package has what
 * all steps have in common, and each package below it has one kind of step.
 *
 * <p>A plan is a list of {@link dev.abreast.view.operator.Step}s, which every view of a shape
 * shares. A step that needs state keeps it on each view's {@link dev.abreast.view.row.Shelf}, and
 * is called an operator. Rows flow forwards with a weight, positive as they come and negative as
 * they go, and a step emits the same rows for a row that goes as it did when the row came.
 *
 * <h2>One rule</h2>
 *
 * To advance from revision P to R, the {@link dev.abreast.view.pipeline.Pipeline} always runs the
 * <em>last</em> operator that has work. So before anything reaches an operator from upstream, it
 * has joined its old input with what changed between P and R. From then on it is wholly at R, and
 * joins every row that comes or goes with R alone. If one commit changes both hops of a path, the
 * second hop first emits a path that never existed, and then the first hop takes it back.
 *
 * <p>The same rule makes the work depth-first, so queues stay short, and lets it stop between any
 * two slices. Operators that need all their input (aggregates, sorts, subqueries) flush when no
 * other has work, from first to last. What they flush is therefore always true at R.
 *
 * <h2>State</h2>
 *
 * A lookup keeps its input and never its output, which the graph's history can give back. So the
 * last hop of a pattern holds no path, nor does a hop that runs in the lookup before it as part of
 * a chain. A ranking holds only its best rows and some spares. What lasts only for one advance is
 * in a {@link dev.abreast.view.operator.Task}.
 */
@NullMarked
package dev.abreast.view.operator;

import org.jspecify.annotations.NullMarked;
