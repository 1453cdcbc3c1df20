package dev.abreast.view.operator.nested;

import dev.abreast.view.operator.reduce.Listing;

/** What a subquery gives each outer row. All but {@link Rows} give one value, or an error. */
public sealed interface Yields {
  /** Its rows; if it is optional and has none, then one of nulls. */
  record Rows(boolean optional) implements Yields {}

  /** How many rows it has, or only whether it has any. */
  record Counted(boolean onlyExistence) implements Yields {}

  /** A list with an element for each row. */
  record Collected(Listing listing) implements Yields {}
}
