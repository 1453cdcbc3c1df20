package dev.abreast.view.operator;

import dev.abreast.cypher.value.QueryError;
import dev.abreast.view.row.RowBag;
import org.jspecify.annotations.Nullable;

/**
 * One run of a subquery, for all the outer rows that give it the same imports. Each row inside the
 * subquery carries its scope, which keeps the runs apart in the same operators.
 */
final class Scope {
  final @Nullable Object[] imports;

  /** The outer rows that have been joined with the subquery's rows, and those that wait to be. */
  final RowBag outer = new RowBag();

  @Nullable RowBag outerChanges;

  /** The weight of both. */
  long outerWeight;

  /** Whether the subquery has been given this scope's row to start from. */
  boolean isOpen;

  final Yield yield;

  /** Whether the join has this scope on its list. */
  boolean isChanged;

  private final Join join;
  private final int hash;

  Scope(@Nullable Object[] imports, Join join, Yield yield) {
    this.imports = imports;
    this.join = join;
    this.yield = yield;
    this.hash = RowBag.BY_VALUES.hashCode(imports);
  }

  void fail(QueryError error, long weight) {
    this.yield.fail(error, weight);
    join.noteChange(this);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other;
  }

  /** Not the identity's, which would make tables iterate differently from one run to the next. */
  @Override
  public int hashCode() {
    return hash;
  }
}
