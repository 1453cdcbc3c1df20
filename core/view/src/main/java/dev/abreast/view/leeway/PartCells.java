package dev.abreast.view.leeway;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.graph.Snapshot;
import dev.abreast.view.eval.VertexRef;
import dev.abreast.view.operator.Output;
import dev.abreast.view.operator.ViewState;
import dev.abreast.view.operator.nested.PartJoin;
import dev.abreast.view.row.PackedRow;
import dev.abreast.view.terms.ViewKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The values of the parts of one {@link Remainder.Join} during a search. */
final class PartCells {
  /** Those of each part in turn. */
  final List<Cell> cells = new ArrayList<>();

  final Remainder.Join join;

  private final @Nullable PartJoin kept;
  private final Map<ViewKey, ? extends Output> results;
  private final List<Part> parts = new ArrayList<>();

  private record Part(
      ViewKey key, Output result, List<PackedRow> rows, int firstCell, List<TrialRow> inputs) {}

  PartCells(Remainder.Join join, ViewState state, Map<ViewKey, ? extends Output> results) {
    this.join = join;
    this.results = results;
    kept = (PartJoin) join.step().residentOf(state);
  }

  /** Whether the step gives at most so many rows, from results of at most this size. */
  boolean isWithin(int mostRows, long mostBytes) {
    long rows = 0;
    long bytes = 0;
    for (int i = 0; kept != null && i < kept.parts().size(); i++) {
      ViewKey key = kept.parts().get(i);
      Output result = requireNonNull(results.get(key));
      rows += (long) kept.inputCount(key) * Math.max(1, result.tree().entries());
      bytes += result.tree().bytes();
    }
    return rows <= mostRows && bytes <= mostBytes;
  }

  /** Makes the cells, and returns how many of the step's rows it has read. */
  int read(Snapshot graph, Guesses guesses) {
    int inputs = 0;
    for (int i = 0; kept != null && i < kept.parts().size(); i++) {
      parts.add(read(kept, kept.parts().get(i), graph, guesses));
      inputs += parts.getLast().inputs.size();
    }
    return inputs;
  }

  private Part read(PartJoin from, ViewKey key, Snapshot graph, Guesses guesses) {
    Output result = requireNonNull(results.get(key));
    var part = new Part(key, result, result.entries(), cells.size(), new ArrayList<>(1));
    for (PackedRow row : part.rows) {
      for (int column = 0; column < join.kinds().size(); column++) {
        var cell =
            new Cell(
                row.value(result.position(column)),
                join.kinds().get(column),
                guesses.mayPartsFall());
        guesses.advise(cell, key, cells.size() - part.firstCell);
        cells.add(cell);
      }
    }
    from.forEachInput(
        key,
        (values, weight) -> {
          part.inputs.add(join.rows().of(values, weight, graph));
          part.inputs.getLast().isAccepted = from.acceptsAll(values);
        });
    return part;
  }

  /** The step's rows with those of their parts. The rows that come to it give them their spans. */
  List<TrialRow> join(List<TrialRow> coming, Calculator calculator) {
    List<@Nullable ViewKey> goals = new ArrayList<>(coming.size());
    for (TrialRow row : coming) {
      Object which = join.which() == null ? null : row.get(join.which());
      Span.blame(which);
      goals.add(
          which instanceof VertexRef
              ? join.step().partFor(calculator.arguments, which, false)
              : null);
    }
    List<TrialRow> joined = new ArrayList<>();
    for (Part part : parts) {
      for (TrialRow input : part.inputs) {
        TrialRow source = sourceOf(input, part.key, coming, goals);
        int cell = part.firstCell;
        for (PackedRow shared : part.rows) {
          var row =
              new TrialRow(
                  source,
                  input,
                  TrialRow.limited(input.weight * TrialRow.limited(shared.weight())));
          for (Variable column : join.columns()) {
            row.set(column, cells.get(cell++).value());
          }
          row.isAccepted = input.isAccepted;
          joined.add(row);
        }
        calculator.steps += coming.size() + cell - part.firstCell;
      }
    }
    return joined;
  }

  /**
   * The row that an input comes from. If that is in doubt, all must be steady, and it is null.
   *
   * @param goals the part of each coming row, if that is known
   */
  private static @Nullable TrialRow sourceOf(
      TrialRow input, ViewKey part, List<TrialRow> coming, List<@Nullable ViewKey> goals) {
    TrialRow source = null;
    int candidates = 0;
    for (int i = 0; i < coming.size(); i++) {
      boolean mayLeadHere = goals.get(i) == null || part.equals(goals.get(i));
      if (coming.size() == 1 || (mayLeadHere && !input.differsFrom(coming.get(i)))) {
        source = coming.get(i);
        candidates++;
      }
    }
    if (candidates == 1) {
      return source;
    }
    coming.forEach(TrialRow::blameAll);
    return null;
  }

  /** After a trial that has blamed none: adds each part's result and its ranges to two maps. */
  void allow(Map<ViewKey, Output> taken, Map<ViewKey, Ranges> ranges) {
    for (Part part : parts) {
      double[] ends = new double[2 * part.rows.size() * join.kinds().size()];
      for (int i = 0; 2 * i < ends.length; i++) {
        ends[2 * i] = cells.get(part.firstCell + i).end(-1);
        ends[2 * i + 1] = cells.get(part.firstCell + i).end(1);
      }
      taken.put(part.key, part.result);
      ranges.put(part.key, new Ranges(join.kinds(), ends));
    }
  }
}
