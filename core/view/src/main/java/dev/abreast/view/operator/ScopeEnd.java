package dev.abreast.view.operator;

import dev.abreast.cypher.value.QueryError;

/** The step that ends a subquery, which takes the errors of the rows inside it. */
public interface ScopeEnd {
  /** The slot that holds the number of each row's scope. */
  int scopeSlot();

  /** Counts an error against the scope of the frame's row. */
  void fail(Run run, QueryError error, long weight);
}
