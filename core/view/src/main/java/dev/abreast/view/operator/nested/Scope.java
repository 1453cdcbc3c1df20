package dev.abreast.view.operator.nested;

import dev.abreast.view.operator.reduce.Collected;
import org.jspecify.annotations.Nullable;

/**
 * A scope is one run of a subquery, for all the outer rows that give it the same imports. Each row
 * inside the subquery carries its scope's number, which keeps the runs apart in the same operators.
 * This object stands for one that changes, until its {@link Join} has flushed it.
 */
final class Scope {
  final int number;

  /** Whether this advance made it, so that it has emitted nothing. */
  final boolean isNew;

  boolean hasOuterChanges;

  /**
   * Its lists of the changes that are {@link Waiting}: to its outer rows, and to the subquery's.
   */
  int outerChanges = Waiting.NO_LIST;

  int innerChanges = Waiting.NO_LIST;

  /** Whether the subquery had any row before the advance. */
  boolean hadMatch;

  /** For a subquery that gives a list: its rows, once they have been opened. */
  @Nullable Collected list;

  /** For a subquery that gives a value: what that was before the advance. */
  @Nullable Object oldValue;

  Scope(int number, boolean isNew) {
    this.number = number;

    this.isNew = isNew;
  }
}
