/**
 * Rewrites a checked query into one that gives the same result and costs less, so that a user need
 * not know which spelling the planner likes. It knows the query's tree, and no operator.
 *
 * <p>The {@link dev.abreast.view.rewrite.Rewriter} applies each {@link
 * dev.abreast.view.rewrite.Rule} to each block until none changes anything. It runs twice. A query
 * is <em>normalized</em> by what its text and its arguments show, which decides its shape. A shape
 * is <em>tuned</em> each time that it is planned, by what the graph is like.
 *
 * <p>Every rule keeps to these terms.
 *
 * <ul>
 *   <li>Rows, their order and the least error stay the same. So an expression is skipped for some
 *       rows, or computed for more, only if it {@linkplain Facts#canFail cannot fail}. The one
 *       exception is that a list or a map which is no longer built is not too large.
 *   <li>A clause that {@linkplain Trees#isGuarded may come to hidden elements} keeps its pattern,
 *       and nothing moves into it or ahead of it. Each branch of its OR keeps all its conditions.
 *       Any other keeps its barrier's permissions, so make a match from another with {@code
 *       Match.with}.
 *   <li>Tuning leaves the query's own sort keys and their values alone, since the results of two
 *       plans of one shape are compared by those.
 * </ul>
 */
@NullMarked
package dev.abreast.view.rewrite;

import org.jspecify.annotations.NullMarked;
