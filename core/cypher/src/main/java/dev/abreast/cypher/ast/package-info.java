/**
 * A checked query, reduced to a few clauses that each do one thing.
 *
 * <p>Names are resolved: a {@link dev.abreast.cypher.ast.Expr.Variable} is bound in one place in
 * the whole query, and nothing is shadowed. A clause only adds variables to its rows, except {@link
 * dev.abreast.cypher.ast.Clause.Aggregate}; an evaluator may drop those that nothing later reads.
 *
 * <pre>{@code
 * MATCH (d:Depot {id: 7})<-[:AT]-(t) RETURN t.kind AS kind, count(*) + 1 AS n ORDER BY n LIMIT 3
 *
 * Match      (d:Depot), (t), (d)<-[_1:AT]-(t) where d.id = $0
 * Let        kind = t.kind
 * Aggregate  by kind: _2 = count(*)
 * Let        n = _2 + $1
 * Slice      by n, then kind, n; limit $2
 * }</pre>
 *
 * <p>The tree holds no positions, and numbers and strings are parameters, so texts that differ only
 * in layout or in those literals give equal trees. Its depth and size are bounded: see {@link
 * dev.abreast.cypher.syntax.QueryLimits}.
 */
@NullMarked
package dev.abreast.cypher.ast;

import org.jspecify.annotations.NullMarked;
