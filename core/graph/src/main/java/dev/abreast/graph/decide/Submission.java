package dev.abreast.graph.decide;

import dev.abreast.model.Outcome;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Commits that arrived together, and are answered together. */
final class Submission {
  private final Outcome[] outcomes;
  private final Consumer<List<Outcome>> done;
  private int unanswered;

  /** On the steady clock. */
  final long arrivedMillis;

  Submission(int commits, long arrivedMillis, Consumer<List<Outcome>> done) {
    this.done = done;
    this.arrivedMillis = arrivedMillis;
    outcomes = new Outcome[commits];
    unanswered = commits;
  }

  /** Notes an outcome, and returns whether it was the last. */
  boolean answer(int index, Outcome outcome) {
    outcomes[index] = outcome;
    return --unanswered == 0;
  }

  void finish() {
    done.accept(Arrays.asList(outcomes));
  }
}
