package dev.abreast.view.plan;

import dev.abreast.view.operator.Plan;
import dev.abreast.view.operator.Step;
import java.util.ArrayList;
import java.util.List;

/** A plan while it is being made: its steps so far, and a line of text for most of them. */
final class Draft {
  private record Line(int depth, String text, Step step) {}

  final Statistics statistics;

  private final List<Line> lines = new ArrayList<>();
  private int slots;

  Draft(Statistics statistics) {
    this.statistics = statistics;
  }

  int newSlot() {
    return slots++;
  }

  /** With an empty text, the step is left out of the explanation. */
  void add(Step step, int depth, String text) {
    lines.add(new Line(depth, text, step));
  }

  Plan finish() {
    return new Plan(lines.stream().map(Line::step).toList(), slots);
  }

  /** Once finished: the steps, and what each watches. */
  String explain() {
    StringBuilder text = new StringBuilder();
    for (Line line : lines) {
      String indent = "  ".repeat(line.depth);
      if (!line.text.isEmpty()) {
        text.append(indent).append(line.text).append('\n');
      }
      if (!line.step.watches().isEmpty()) {
        text.append(indent).append("    watches ");
        text.append(String.join("; ", line.step.watches())).append('\n');
      }
    }
    return text.toString();
  }
}
