package dev.abreast.cypher.ast;

import dev.abreast.cypher.ast.Expr.Variable;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.LongStream;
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
   * @param barrier which of the conditions may see a hidden element
   * @param trusted empty, except in the editions that old logs replay: see {@link
   *     dev.abreast.cypher.Permission}
   * @param constants if it trusts anything, those of its parameters that were written as literals
   */
  record Match(
      int stage,
      List<PatternVertex> nodes,
      List<Hop> hops,
      List<Expr> conditions,
      Barrier barrier,
      List<Expr> trusted,
      List<Expr> constants)
      implements Clause {

    public Match(int stage, List<PatternVertex> nodes, List<Hop> hops, List<Expr> conditions) {
      this(stage, nodes, hops, conditions, Barrier.NONE, List.of(), List.of());
    }

    /** A match that is made from this one. A condition that it keeps keeps its meaning. */
    public Match with(List<PatternVertex> newNodes, List<Hop> newHops, List<Expr> newConditions) {
      return new Match(
          stage,
          newNodes,
          newHops,
          newConditions,
          barrier.keeping(newConditions),
          trusted,
          constants);
    }

    public Match with(Barrier newBarrier) {
      return new Match(stage, nodes, hops, conditions, newBarrier, trusted, constants);
    }

    /** The same with another condition in the place of each. */
    public Match mapConditions(Function<Expr, Expr> change) {
      List<Expr> others = conditions.stream().map(change).toList();
      return new Match(
          stage, nodes, hops, others, barrier.following(conditions, others), trusted, constants);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return this == other
          || (other instanceof Match that
              && stage == that.stage
              && nodes.equals(that.nodes)
              && hops.equals(that.hops)
              && conditions.equals(that.conditions)
              && byPosition(barrier, conditions).equals(byPosition(that.barrier, that.conditions))
              && trusted.equals(that.trusted)
              && constants.equals(that.constants));
    }

    @Override
    public int hashCode() {
      return Objects.hash(stage, nodes, hops, conditions);
    }
  }

  /** Keeps the rows that the conditions accept, as in {@link Match}. */
  record Filter(int stage, List<Expr> conditions, Barrier barrier, List<Expr> trusted)
      implements Clause {

    public Filter(int stage, List<Expr> conditions, Barrier barrier) {
      this(stage, conditions, barrier, List.of());
    }

    /** As {@link Match#with(List, List, List)}. */
    public Filter with(List<Expr> newConditions) {
      return new Filter(stage, newConditions, barrier.keeping(newConditions), trusted);
    }

    public Filter mapConditions(Function<Expr, Expr> change) {
      List<Expr> others = conditions.stream().map(change).toList();
      return new Filter(stage, others, barrier.following(conditions, others), trusted);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return this == other
          || (other instanceof Filter that
              && stage == that.stage
              && conditions.equals(that.conditions)
              && byPosition(barrier, conditions).equals(byPosition(that.barrier, that.conditions))
              && trusted.equals(that.trusted));
    }

    @Override
    public int hashCode() {
      return Objects.hash(stage, conditions);
    }
  }

  /**
   * A barrier with the position of each condition in its place. It repeats its clause's conditions,
   * so comparing or hashing those again would multiply the work at each level of subqueries.
   */
  private static Barrier byPosition(Barrier barrier, List<Expr> conditions) {
    List<Expr> positions =
        LongStream.range(0, conditions.size()).<Expr>mapToObj(Expr.Literal::new).toList();
    return barrier.keeping(conditions).following(conditions, positions);
  }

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
   * negative. A rewritten query may compute its limit from those.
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
