package dev.abreast.view.leeway;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.graph.Snapshot;
import dev.abreast.view.eval.VertexRef;
import dev.abreast.view.operator.Output;
import dev.abreast.view.operator.nested.PartJoin;
import dev.abreast.view.row.PackedRow;
import dev.abreast.view.terms.ViewKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Narrows the ranges of a view whose advance has ended, until a {@link Trial} blames none. */
public final class LeewaySearch {
  /** A view with more joined rows than this gets no leeway, since a trial compares all pairs. */
  static final int MOST_ROWS = 512;

  /** Nor does one that would keep more than this of old results alive. */
  private static final long MOST_BYTES = 1 << 16;

  /** A row with more copies counts as any number of them, so that no product overflows. */
  private static final long MOST_COPIES = 1 << 15;

  private static final long MOST_STEPS = 1 << 19;

  /** So many steps take about as long as a unit of a view's work. */
  private static final int STEPS_A_UNIT = 4;

  private static final int STEPS_TO_START = 32;

  private final Remainder remainder;
  private final @Nullable Object[] arguments;
  private final Snapshot graph;
  private final List<Part> parts = new ArrayList<>();
  private long steps;
  private @Nullable Leeway found;

  private record Part(
      ViewKey key, Output result, List<PackedRow> rows, List<Cell> cells, List<TrialRow> inputs) {}

  public LeewaySearch(
      Remainder remainder,
      PartJoin join,
      Map<ViewKey, ? extends Output> results,
      @Nullable Object[] arguments,
      Snapshot graph) {
    this.remainder = remainder;
    this.arguments = arguments;
    this.graph = graph;
    if (isSmall(join, results)) {
      join.parts().forEach(key -> add(key, requireNonNull(results.get(key)), join));
    }
  }

  /** Makes one trial, and says whether the search has ended. */
  public boolean proceed() {
    var calculator = new Calculator(arguments, graph);
    Trial.run(remainder, joinedRows(), calculator);
    steps += STEPS_TO_START + calculator.steps;
    boolean hasFailed = false;
    boolean hasRange = false;
    for (Part part : parts) {
      for (Cell cell : part.cells) {
        hasFailed |= cell.narrowIfBlamed();
        hasRange |= cell.value() instanceof Span;
      }
    }
    if (hasRange && !hasFailed) {
      found = leeway(calculator);
    }
    return !hasFailed || !hasRange || steps > MOST_STEPS;
  }

  /** Once it has ended: the leeway, if there is any. */
  public @Nullable Leeway found() {
    return found;
  }

  /** The units spent so far. */
  public long work() {
    return steps / STEPS_A_UNIT;
  }

  private static boolean isSmall(PartJoin join, Map<ViewKey, ? extends Output> results) {
    long rows = 0;
    long bytes = 0;
    for (ViewKey key : join.parts()) {
      Output result = requireNonNull(results.get(key));
      rows += (long) join.inputCount(key) * Math.max(1, result.tree().entries());
      bytes += result.tree().bytes();
    }
    return rows <= MOST_ROWS && bytes <= MOST_BYTES;
  }

  private void add(ViewKey key, Output result, PartJoin join) {
    var part = new Part(key, result, result.entries(), new ArrayList<>(), new ArrayList<>());
    for (PackedRow row : part.rows) {
      for (int column = 0; column < remainder.kinds().size(); column++) {
        part.cells.add(new Cell(row.value(result.position(column)), remainder.kinds().get(column)));
      }
    }
    join.forEachInput(key, (values, weight) -> part.inputs.add(ownRow(values, weight)));
    parts.add(part);
  }

  private TrialRow ownRow(Map<Integer, @Nullable Object> bySlot, long weight) {
    var row = new TrialRow(null, weight);
    bySlot.forEach((slot, stored) -> {
      for (Variable variable : remainder.ownSlots().getOrDefault(slot, List.of())) {
        Object value = stored instanceof Integer handle ? VertexRef.of(graph, handle) : stored;
        row.set(variable, Unknown.unlessSmall(value));
      }
    });
    steps += STEPS_A_UNIT;
    return row;
  }

  private List<TrialRow> joinedRows() {
    List<TrialRow> joined = new ArrayList<>();
    for (Part part : parts) {
      for (TrialRow input : part.inputs) {
        int cell = 0;
        for (PackedRow shared : part.rows) {
          boolean areFew = Math.max(input.weight, shared.weight()) <= MOST_COPIES;
          var row = new TrialRow(input, areFew ? input.weight * shared.weight() : TrialRow.ANY);
          for (Variable column : remainder.columns()) {
            row.set(column, part.cells.get(cell++).value());
          }
          joined.add(row);
        }
        steps += cell;
      }
    }
    return joined;
  }

  private Leeway leeway(Calculator calculator) {
    Map<ViewKey, Output> results = new HashMap<>();
    Map<ViewKey, Ranges> ranges = new HashMap<>();
    for (Part part : parts) {
      double[] ends = new double[2 * part.cells.size()];
      for (int i = 0; i < part.cells.size(); i++) {
        ends[2 * i] = part.cells.get(i).end(-1);
        ends[2 * i + 1] = part.cells.get(i).end(1);
      }
      results.put(part.key, part.result);
      ranges.put(part.key, new Ranges(remainder.kinds(), ends));
    }
    return new Leeway(results, ranges, calculator.reads);
  }
}
