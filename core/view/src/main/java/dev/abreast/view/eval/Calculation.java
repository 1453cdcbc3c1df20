package dev.abreast.view.eval;

import java.util.BitSet;

/** What a step does to one row: tests it, or adds values to it. */
public sealed interface Calculation permits Conditions, Assignments, Blanks {
  /**
   * Works on the frame's row, and says whether the row goes on.
   *
   * @throws dev.abreast.cypher.value.QueryError with its stage, if the row fails the query
   */
  boolean apply(Frame frame);

  /** This without the work whose outcome is not in any of these slots, and is no error. */
  Calculation narrowedTo(BitSet needed);

  BitSet reads();

  BitSet writes();

  /** As {@link Code#tracked}. */
  boolean tracked();
}
