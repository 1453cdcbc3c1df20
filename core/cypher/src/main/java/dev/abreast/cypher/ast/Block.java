package dev.abreast.cypher.ast;

import dev.abreast.cypher.ast.Expr.Variable;
import java.util.List;

/**
 * A whole query, or a subquery. It starts from one row that holds the imports, and runs its clauses
 * in turn. A subquery does so for each outer row, so it aggregates and slices for each outer row.
 *
 * @param imports exactly the outer variables that it reads, at any depth. They stay bound in every
 *     clause, also after an aggregation
 * @param columns what it yields. A variable may appear twice
 * @param order the order of its rows, for a whole query and for {@link Expr.Collect}; else empty
 */
public record Block(
    List<Variable> imports, List<Clause> clauses, List<Variable> columns, List<SortKey> order) {}
