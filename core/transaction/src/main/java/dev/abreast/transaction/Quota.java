package dev.abreast.transaction;

import dev.abreast.cypher.value.QueryError;
import java.util.ArrayList;
import java.util.List;

/** Takes the rows of a MATCH as far as its {@link Limit}, a few at a time, to tell when they do. */
final class Quota {
  /** The match adds its rows here. */
  final List<Row> found = new ArrayList<>();

  private final Run run;
  private final Pipeline between;
  private final long wanted;
  private final List<Row> arrived;
  private long count;

  /** It adds the rows that reach the limit to a list. */
  Quota(Run run, Pipeline between, long wanted, List<Row> arrived) {
    this.run = run;
    this.between = between;
    this.arrived = arrived;
    // Even a limit of 0 takes a row, which shows any error that all of them have.
    this.wanted = Math.max(1, wanted);
  }

  /** Counts from here on, since the rows that came before are in another order. */
  void restart() {
    passOn();
    count = 0;
  }

  boolean isMet() {
    passOn();
    return count >= wanted;
  }

  void passOn() {
    if (found.isEmpty()) {
      return;
    }
    try {
      List<Row> rows = between.apply(run, found, found.getFirst());
      arrived.addAll(rows);
      count += rows.size();
    } catch (QueryError error) {
      run.note(error);
      count = wanted;
    }
    found.clear();
  }
}
