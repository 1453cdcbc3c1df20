package dev.abreast.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Graph;
import dev.abreast.graph.Snapshot;
import dev.abreast.view.watch.Batch;
import dev.abreast.view.watch.Relay;
import dev.abreast.view.watch.Router;
import dev.abreast.view.watch.Sieve;
import dev.abreast.view.watch.WatchIndex;
import dev.abreast.view.watch.Watches;
import java.util.ArrayList;
import java.util.List;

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
  private final WatchIndex index = WatchIndex.forOneView();
  private final Router router = new Router(index.interest);
  private int watches;
  private int relays;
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
    boolean[] due = {
      at == null || !view.isRightFor(to) || view.nextThresholdMillis() <= to.timeMillis()
    };
    if (at != null && !results.equals(partResults)) {
      dependents.forEachConcerned(partResults.getFirst(), results.getFirst(), _ -> due[0] = true);
    }
    if (at != null) {
      Batch batch = Batch.of(at.revision(), to, to.revision() % 3 == 0);
      router.route(batch, 0, batch.size(), index);
      for (int i = 1; i < router.hits.size(); i += 2) {
        int event = router.hits.getInt(i);
        view.touch(
            router.events.key(event), router.events.mask(event), router.events.detail(event));
        due[0] = true;
      }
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
    return watches;
  }

  long workWithParts() {
    return view.work() + parts.stream().mapToLong(Watched::workWithParts).sum();
  }

  void close() {
    view.close();
    assertThat(List.of(watches, relays, index.sieves.size()))
        .as("what is left after close")
        .containsOnly(0);
    parts.forEach(Watched::close);
  }

  @Override
  public void watch(long key, long mask, int sieve) {
    assertThat(mask).isNotZero();
    index.add(key, mask, sieve, 1);
    watches++;
  }

  @Override
  public void unwatch(long key, long mask, int sieve) {
    index.remove(key, mask, sieve, 1);
    watches--;
  }

  @Override
  public int hold(Sieve sieve) {
    return index.sieves.hold(sieve);
  }

  @Override
  public void release(int sieve) {
    index.sieves.release(sieve);
  }

  @Override
  public void relay(Relay relay, long mask, boolean on) {
    index.interest.relay(relay, mask, on);
    relays += on ? 1 : -1;
  }
}
