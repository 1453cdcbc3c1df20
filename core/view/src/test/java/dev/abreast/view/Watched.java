package dev.abreast.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Graph;
import dev.abreast.graph.IndexDefinition;
import dev.abreast.graph.Snapshot;
import dev.abreast.view.leeway.Leeway;
import dev.abreast.view.operator.Tuning;
import dev.abreast.view.terms.ViewKey;
import dev.abreast.view.watch.Relay;
import dev.abreast.view.watch.Router;
import dev.abreast.view.watch.Routing;
import dev.abreast.view.watch.Sieve;
import dev.abreast.view.watch.WatchIndex;
import dev.abreast.view.watch.Watches;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * A view and its parts, driven as a node drives them: touched only through its own watches, and
 * advanced only when a touch, a part or a threshold gives a reason.
 */
final class Watched implements Watches {
  final View view;

  /** The units of work after which each advance is interrupted. */
  long budget = Long.MAX_VALUE;

  /** How many views its watches stand for. Those of many are filed by their regions. */
  int copies = 1;

  /** What happens between the beginning of an advance and its work. */
  Runnable onceBegun = () -> {};

  /** The views that take each part. A test may give many views one map, as a node does. */
  Map<ViewKey, Dependents<Watched>> dependents = new HashMap<>();

  int advances;
  int mostWatches;

  private final Graph graph;
  private final Planner planner;
  private final Map<ViewKey, Watched> parts = new HashMap<>();
  private final WatchIndex index = WatchIndex.forOneView();
  private final Router router = new Router(index.interest, 0);
  private int watches;
  private int relays;
  private Map<ViewKey, Result> partResults = Map.of();
  private boolean wantsIndexes;
  private Snapshot at;

  Watched(Planner planner, ViewKey key, Graph graph) {
    this.graph = graph;
    this.view = planner.watch(key, graph.pinNewest(), this);
    this.planner = planner;
  }

  static void buildIndexes(View view, Graph graph) {
    build(view.indexes(), graph);
  }

  private static void build(List<IndexDefinition> indexes, Graph graph) {
    for (IndexDefinition index : indexes) {
      while (!graph.buildIndex(index)) {}
    }
  }

  static Result read(Planner planner, ViewKey key, Snapshot snapshot) {
    View view = planner.read(key, snapshot);
    view.begin(null, snapshot, snapshot.timeMillis(), Map.of());
    while (!view.proceed(1000)) {}
    return view.result();
  }

  void buildIndexes() {
    buildIndexes(view, graph);
    if (view instanceof RowView) {
      // A node also builds those that the operators would need to take it over.
      build(planner.indexesToWatch(view.key(), graph.pinNewest()), graph);
    }
    wantsIndexes = true;
    parts.values().forEach(Watched::buildIndexes);
  }

  Result catchUp() {
    return advanceTo(graph.pinNewest());
  }

  Result advanceTo(Snapshot to) {
    Map<ViewKey, Result> results = partsAt(to);
    boolean[] due = {
      at == null || !view.isRightFor(to) || view.nextThresholdMillis() <= to.timeMillis()
    };
    if (at != null) {
      partResults.forEach((key, before) -> {
        if (results.containsKey(key) && !before.equals(results.get(key))) {
          Leeway leeway = view.leeway();
          Dependents<Watched> ofPart = dependents.computeIfAbsent(key, _ -> new Dependents<>());
          ofPart.refile(view.key(), this, leeway == null ? null : leeway.in(key));
          ofPart.forEachConcerned(before, results.get(key), each -> due[0] |= equals(each));
        }
      });
    }
    if (at != null) {
      Routing.route(
          router,
          index,
          at.revision(),
          to,
          to.revision() % 3 == 0,
          (id, event) -> {
            if (id == 1) {
              view.touch(
                  router.events.key(event), router.events.mask(event), router.events.detail(event));
              due[0] = true;
            }
          });
    }
    if (due[0]) {
      advances++;
      view.touchParts(partResults);
      view.begin(at, to, to.timeMillis(), results);
      onceBegun.run();
      while (!view.proceed(budget)) {}
    }
    at = to;
    partResults = results;
    if (!view.isWhole()) {
      partResults = partsAt(to);
      view.begin(to, to, to.timeMillis(), partResults);
      while (!view.proceed(budget)) {}
      return advanceTo(to);
    }
    return view.result();
  }

  /** Brings the parts that the view needs to a revision, and closes the others. */
  private Map<ViewKey, Result> partsAt(Snapshot to) {
    Map<ViewKey, Result> results = new HashMap<>();
    for (ViewKey key : view.parts()) {
      Watched part = parts.computeIfAbsent(key, _ -> new Watched(planner, key, graph));
      if (wantsIndexes) {
        part.buildIndexes();
      }
      results.put(key, part.advanceTo(to));
    }
    List.copyOf(parts.keySet()).stream()
        .filter(key -> !results.containsKey(key))
        .forEach(key -> parts.remove(key).close());
    return results;
  }

  /**
   * A row view has a credit for changes that don't show, and then hands over to the operators. This
   * repeats such a change until it has, and fails if the view would waste work on it for ever.
   */
  void spendCredit(IntConsumer vainChange) {
    for (int i = 0; view instanceof RowView rows && !rows.isHandedOver(); i++) {
      assertThat(i).as("changes in vain").isLessThan(Tuning.DEFAULT.rowDrivers());
      vainChange.accept(i);
      catchUp();
    }
  }

  /** Takes a better plan if there is one, as a node's housekeeping has it do. */
  void review() {
    planner.review(graph.pinNewest(), Integer.MAX_VALUE).forEach(each -> each.adopt().run());
    if (view.isOutdated()) {
      forget();
      catchUp();
    }
  }

  /** Makes the next advance start over, as when history is lost. */
  void forget() {
    at = null;
  }

  /** How many of its watches changes have come to. */
  long watchesReached() {
    return router.probe.candidates;
  }

  int watchCount() {
    return watches;
  }

  long bytesWithParts() {
    return view.memoryBytes() + parts.values().stream().mapToLong(Watched::bytesWithParts).sum();
  }

  long workWithParts() {
    return view.work() + parts.values().stream().mapToLong(Watched::workWithParts).sum();
  }

  void close() {
    view.close();
    assertThat(List.of(watches, relays, index.sieves.size()))
        .as("what is left after close")
        .containsOnly(0);
    assertThat(index.sharedBytes()).as("the index's bytes after close").isZero();
    parts.values().forEach(Watched::close);
  }

  @Override
  public void watch(long key, long mask, int sieve) {
    assertThat(mask).isNotZero();
    IntStream.rangeClosed(1, copies).forEach(id -> index.add(key, mask, sieve, id));
    watches++;
    mostWatches = Math.max(mostWatches, watches);
  }

  @Override
  public void unwatch(long key, long mask, int sieve) {
    IntStream.rangeClosed(1, copies).forEach(id -> index.remove(key, mask, sieve, id));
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
