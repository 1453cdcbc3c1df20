/**
 * Turns Cypher text into a checked {@link dev.abreast.cypher.Query}, and fixes what a query means.
 *
 * <p>A result depends on the query, its parameters and the revision, and never on a plan. Every
 * evaluator follows the rules below, with the details given on each record of {@link
 * dev.abreast.cypher.ast}.
 *
 * <h2>Order</h2>
 *
 * Rows are a bag. Wherever order can be seen (a result, SKIP and LIMIT, a collected list), the tree
 * spells out sort keys that leave no visible tie. The keys of an ORDER BY use Cypher's order, where
 * 1 ties with 1.0. The columns that follow them use the total order, where 1 comes first.
 *
 * <p>An order that one clause makes is carried through the later ones as hidden sort keys, and only
 * as far as something can see it. See {@code RowSequence} in {@link dev.abreast.cypher.check}.
 *
 * <h2>Grouping</h2>
 *
 * Grouping, DISTINCT and UNION take values with equal {@link
 * dev.abreast.cypher.value.Equality#groupKey group keys} as the same: null and null, NaN and NaN, 1
 * and 1.0. A group shows the least of its rows' key tuples, column by column in the total order.
 *
 * <h2>Errors</h2>
 *
 * <ol>
 *   <li>An expression evaluates its operands from left to right, and fails with the first error.
 *       AND, OR, CASE, coalesce() and the quantifiers say which operands count.
 *   <li>A clause evaluates each of its expressions for each of its rows, whether or not a later
 *       clause uses the value or keeps the row.
 *   <li>Conditions are the exception. A row that any condition of the clause rejects (false or
 *       null) is dropped without an error. Otherwise the errors of all its conditions count.
 *   <li>An error takes the {@link dev.abreast.cypher.ast.Clause#stage stage} of the innermost
 *       clause that raised it. Of all the errors that count, the least by (stage, message) is the
 *       result. A clause's input comes from earlier stages, so it does not matter what an evaluator
 *       passes on in place of a failed row.
 *   <li>A subquery in an expression runs in full for its outer row. If it has errors, the least is
 *       the error of that operand, and keeps its stage.
 *   <li>{@code too_many_rows} is the result only where there is no error.
 * </ol>
 */
@NullMarked
package dev.abreast.cypher;

import org.jspecify.annotations.NullMarked;
