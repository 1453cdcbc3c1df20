package dev.abreast.view.operator;

import dev.abreast.view.WantedIndex;
import java.util.List;
import java.util.Objects;

/** The steps of a query, ready to run. It is immutable, and any number of views share it. */
public final class Plan {
  private static final int BYTES_A_STEP = 1000;
  private static final int BYTES_A_STEP_AND_SLOT = 4;
  private static final int BYTES_A_CHAR = 8;

  final Step start;
  final StatefulStep[] stateful;
  final SortStep last;

  /** How many slots a frame has. */
  final int width;

  private final List<WantedIndex> indexes;
  private final long bytes;

  /**
   * Finishes planning.
   *
   * @param steps each before those that it feeds. The first is given one empty row, and the last is
   *     a {@link SortStep} that holds the result
   * @param chars the length of the steps as text, which stands for the size of their expressions
   */
  public Plan(List<Step> steps, int width, int chars) {
    steps.reversed().forEach(Step::prepare);
    this.start = steps.getFirst();
    this.last = (SortStep) steps.getLast();
    this.width = width;
    this.stateful =
        steps.stream().filter(StatefulStep.class::isInstance).toArray(StatefulStep[]::new);
    for (int i = 0; i < stateful.length; i++) {
      stateful[i].stateIndex = i;
    }
    this.indexes = steps.stream().map(Step::index).filter(Objects::nonNull).distinct().toList();
    this.bytes =
        steps.size() * (BYTES_A_STEP + (long) BYTES_A_STEP_AND_SLOT * width)
            + (long) BYTES_A_CHAR * chars;
  }

  /** The step that ends the subquery whose scope is in a slot. */
  JoinStep joinOf(int scope) {
    for (StatefulStep step : stateful) {
      if (step instanceof JoinStep join && join.scope == scope) {
        return join;
      }
    }
    throw new IllegalArgumentException("slot " + scope + " holds no scope");
  }

  /** An estimate of the heap that it takes, from half to ten times the truth. */
  public long bytes() {
    return bytes;
  }

  public List<WantedIndex> indexes() {
    return indexes;
  }
}
