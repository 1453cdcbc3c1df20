package dev.abreast.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Graph;
import dev.abreast.graph.Snapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A view and its parts, driven as a node drives them: touched only through its own watches, and
 * advanced only when a touch, a part or a threshold gives a reason.
 */
final class Watched implements Watches {
  final View view;

  /** The units of work after which each advance is interrupted. */
  long budget = Long.MAX_VALUE;

  int advances;

  private final Graph graph;
  private final List<Watched> parts = new ArrayList<>();
  private final Map<Long, List<Long>> masksByKey = new HashMap<>();
  private final Dependents<Watched> dependents = new Dependents<>();
  private List<Result> partResults = List.of();
  private Snapshot at;

  Watched(Planner planner, ViewKey key, Graph graph) {
    this.graph = graph;
    this.view = planner.watch(key, graph.pinNewest(), this);
    dependents.add(key, this);
    key.parts().forEach(part -> parts.add(new Watched(planner, part, graph)));
  }

  static void buildIndexes(View view, Graph graph) {
    for (WantedIndex index : view.indexes()) {
      while (!index.buildSlice(graph)) {}
    }
  }

  static Result read(Planner planner, ViewKey key, Snapshot snapshot) {
    View view = planner.read(key, snapshot);
    view.begin(null, snapshot, snapshot.timeMillis(), List.of());
    while (!view.proceed(1000)) {}
    return view.result();
  }

  void buildIndexes() {
    buildIndexes(view, graph);
    parts.forEach(Watched::buildIndexes);
  }

  Result catchUp() {
    return advanceTo(graph.pinNewest());
  }

  Result advanceTo(Snapshot to) {
    List<Result> results = parts.stream().map(part -> part.advanceTo(to)).toList();
    boolean[] due = {at == null || view.nextThresholdMillis() <= to.timeMillis()};
    if (at != null && !results.equals(partResults)) {
      dependents.forEachConcerned(partResults.getFirst(), results.getFirst(), _ -> due[0] = true);
    }
    if (at != null) {
      graph.changes(
          at.revision(),
          to.revision(),
          (key, mask, detail, _) -> {
            for (long watched : masksByKey.getOrDefault(key, List.of())) {
              if ((watched & mask) != 0) {
                view.touch(key, mask, detail);
                due[0] = true;
              }
            }
          });
    }
    if (due[0]) {
      advances++;
      view.touchParts(partResults);
      view.begin(at, to, to.timeMillis(), results);
      while (!view.proceed(budget)) {}
    }
    at = to;
    partResults = results;
    return view.result();
  }

  /** Makes the next advance start over, as when history is lost. */
  void forget() {
    at = null;
  }

  int watchCount() {
    return masksByKey.values().stream().mapToInt(List::size).sum();
  }

  long workWithParts() {
    return view.work() + parts.stream().mapToLong(Watched::workWithParts).sum();
  }

  void close() {
    view.close();
    assertThat(masksByKey).as("watches left after close").isEmpty();
    parts.forEach(Watched::close);
  }

  @Override
  public void watch(long key, long mask) {
    if (mask == 0) {
      throw new AssertionError("a watch on no aspect");
    }
    masksByKey.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(mask);
  }

  @Override
  public void unwatch(long key, long mask) {
    List<Long> masks = masksByKey.get(key);
    if (masks == null || !masks.remove(mask)) {
      throw new AssertionError("the end of a watch that was not held");
    }
    if (masks.isEmpty()) {
      masksByKey.remove(key);
    }
  }
}
