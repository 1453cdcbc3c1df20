package dev.abreast.cypher.ast;

import dev.abreast.cypher.ast.Expr.Variable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One step from a bag of rows to another. */
public sealed interface Clause {
  /**
   * Ranks this clause's errors. Stages ascend through the query, and the clauses of a subquery come
   * before the clause that holds it.
   */
  int stage();

  /**
   * Extends each row by every match of a pattern that the conditions accept. No edge is used twice
   * in one match.
   *
   * @param nodes each vertex variable of the pattern, once
   * @param conditions the conjuncts of WHERE, inline properties (as {@code v.name = value}), and
   *     label tests beyond {@link PatternVertex#label}. Each goes through {@link
   *     dev.abreast.cypher.value.Logic#accepts}
   * @param trusted the claims that it reads, and the earlier variables that come from claims. They
   *     change no row: see {@link dev.abreast.cypher.Permission}
   * @param constants if it trusts anything, those of its parameters that were written as literals,
   *     so that no caller can choose them
   * @param permissions those of the conditions that reject a row for which they fail. Their errors
   *     would tell whether a hidden row has passed the other conditions
   */
  record Match(
      int stage,
      List<PatternVertex> nodes,
      List<Hop> hops,
      List<Expr> conditions,
      List<Expr> trusted,
      List<Expr> constants,
      List<Expr> permissions)
      implements Clause {
    public Match(int stage, List<PatternVertex> nodes, List<Hop> hops, List<Expr> conditions) {
      this(stage, nodes, hops, conditions, List.of(), List.of(), List.of());
    }

    /** A match that is made from this one. A condition that it keeps keeps its meaning. */
    public Match with(
        List<PatternVertex> newNodes,
        List<Hop> newHops,
        List<Expr> newConditions,
        List<Expr> newTrusted) {
      List<Expr> kept = permissions.stream().filter(newConditions::contains).toList();
      return new Match(stage, newNodes, newHops, newConditions, newTrusted, constants, kept);
    }

    public Match withPermissions(List<Expr> newPermissions) {
      return new Match(stage, nodes, hops, conditions, trusted, constants, newPermissions);
    }
  }

  /** Keeps the rows that the conditions accept, as in {@link Match}. */
  record Filter(int stage, List<Expr> conditions, List<Expr> trusted, List<Expr> permissions)
      implements Clause {}

  /** Adds values to each row. No binding reads another of the same clause. */
  record Let(int stage, List<Binding> bindings) implements Clause {}

  /**
   * Gives a row for each of {@link dev.abreast.cypher.value.Lists#unwind}'s elements.
   *
   * @param position holds the element's index, if a later clause may follow the list's order
   */
  record Unwind(int stage, Expr list, Variable element, @Nullable Variable position)
      implements Clause {}

  /**
   * Gives one row for each group, which holds the keys, the aggregates and the block's imports.
   * With no keys there is always one group, even of no rows. With no aggregates it is DISTINCT.
   *
   * @param collectOrder the order of rows for every COLLECT here; empty if there is none
   * @param firstOrder the same for every FIRST. It has each one's argument in the total order
   */
  record Aggregate(
      int stage,
      List<Variable> keys,
      List<Aggregation> aggregations,
      List<SortKey> collectOrder,
      List<SortKey> firstOrder)
      implements Clause {
    public Aggregate(
        int stage,
        List<Variable> keys,
        List<Aggregation> aggregations,
        List<SortKey> collectOrder) {
      this(stage, keys, aggregations, collectOrder, List.of());
    }
  }

  /**
   * Sorts the rows and keeps a range of them. Rows that tie are alike in all that is read later.
   * Both {@code skip} and {@code limit} are parameters or literals, and {@code Long}s that are not
   * negative.
   */
  record Slice(int stage, List<SortKey> order, @Nullable Expr skip, @Nullable Expr limit)
      implements Clause {}

  /**
   * Extends each row by the columns of each row of a subquery: CALL, or OPTIONAL MATCH. Those
   * columns are distinct, and none is an import.
   *
   * @param optional whether a row for which the subquery yields nothing stays, with null columns
   */
  record Apply(int stage, Block body, boolean optional) implements Clause {}

  /**
   * UNION ALL, always first in its block: the rows of every branch, with each branch's columns
   * bound to {@code columns} by position.
   */
  record Union(int stage, List<Block> branches, List<Variable> columns) implements Clause {}

  /** A new variable and its value. */
  record Binding(Variable variable, Expr value) {}
}
