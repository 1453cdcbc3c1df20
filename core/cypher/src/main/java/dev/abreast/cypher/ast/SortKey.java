package dev.abreast.cypher.ast;

import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.value.Order;

/** One key of a row order. The first key on which two rows differ decides. */
public record SortKey(Variable variable, Order order) {}
