package dev.abreast.view.rowview;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Takes the row in a frame, and has the next step take each row that it makes of it. */
abstract class Step {
  private @Nullable Step next;

  /** Returns false once no more rows are wanted. */
  abstract boolean run(RowFrame frame);

  final boolean emit(RowFrame frame) {
    return requireNonNull(next).run(frame);
  }

  /** Has each of some steps feed the next, and returns the first. */
  static Step link(List<Step> steps, Step last) {
    Step first = last;
    for (Step step : steps.reversed()) {
      step.next = first;
      first = step;
    }
    return first;
  }

  /** A step that feeds no other. */
  static Step sink(Predicate<RowFrame> take) {
    return new Step() {
      @Override
      boolean run(RowFrame frame) {
        return take.test(frame);
      }
    };
  }
}
