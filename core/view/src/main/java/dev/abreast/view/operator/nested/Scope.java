package dev.abreast.view.operator.nested;

import org.jspecify.annotations.Nullable;

/**
 * A scope is one run of a subquery, for all the outer rows that give it the same imports. Each row
 * inside the subquery carries its scope's number, which keeps the runs apart in the same operators.
 * This object stands for one that changes, until its {@link Join} has flushed it.
 */
final class Scope {
  final int number;

  /** Its position among the scopes that change in this advance. */
  final int index;

  /** Whether this advance made it, so that it has emitted nothing. */
  final boolean isNew;

  boolean hasOuterChanges;

  /** For a subquery that gives a value: what that was before the advance. */
  @Nullable Object oldValue;

  Scope(int number, int index, boolean isNew) {
    this.number = number;
    this.index = index;
    this.isNew = isNew;
  }
}
