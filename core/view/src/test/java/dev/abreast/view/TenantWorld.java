package dev.abreast.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Graph;
import dev.abreast.graph.Verdicts;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.EdgeId;
import dev.abreast.model.Failure;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.oracle.NaiveEvaluator;
import dev.abreast.oracle.NaiveStore;
import dev.abreast.view.operator.Tuning;
import dev.abreast.view.terms.ViewLimits;
import dev.abreast.view.watch.Interest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** The graph of two tenants, with the ways in which one of them can ask about it. */
final class TenantWorld implements AutoCloseable {
  private static final int LOADS = 40;
  static final long LATER = 1_000_000_000;

  /** So tight that a long list of the caller's, or of the other tenant's, passes them. */
  private static final ViewLimits LIMITS = new ViewLimits(1000, 100_000, 1 << 24);

  final Graph graph = new Graph();
  final NaiveStore naive = new NaiveStore();
  final Planner planner;
  private final boolean isOdd;

  /** Both worlds draw the same from it. */
  private final Random common;

  private final Random hidden;
  private long now = 1000;

  /** In an odd world, the other tenant's values are large or of the wrong type too. */
  TenantWorld(long seed, boolean isOdd) {
    this.isOdd = isOdd;
    common = new Random(seed);
    hidden = new Random(2 * seed + (isOdd ? 1 : 0) + 1000);
    planner =
        new Planner(LIMITS, seed % 2 == 0 ? Tuning.DEFAULT : Tuning.small(seed), new Interest());
    List<Change> changes = new ArrayList<>(List.of(put("Yard", 1L, Map.of())));
    changes.add(put("Group", 1L, Map.of("member", "bolt")));
    for (String tenant : List.of("bolt", "acme")) {
      boolean isOwn = tenant.equals("bolt");
      changes.add(put("User", tenant, Map.of("carrier", tenant)));
      changes.add(
          put("Carrier", tenant, Map.of("name", tenant, "active", isOwn, "region", "bolt")));
      changes.add(link("Carrier", tenant, "IN", "Group", 1L, Map.of()));
      changes.add(
          link("User", "bolt", "WORKS_FOR", "Carrier", tenant, Map.of("level", isOwn ? 3L : 1L)));
      changes.add(put("Depot", tenant, Map.of("owner", tenant)));
      changes.add(link("Carrier", tenant, "RUNS", "Depot", tenant, Map.of()));
      changes.add(link("User", tenant, "MAY_SEE", "Depot", tenant, Map.of()));
      for (int i = 0; i < LOADS; i++) {
        String id = tenant + "-" + i;
        changes.addAll(load(tenant, i));
        changes.add(put("Part", id, Map.of("n", (long) i)));
        changes.add(link("Load", id, "HAS", "Part", id, Map.of()));
        changes.add(link("Load", id, "AT", "Depot", tenant, Map.of()));
        changes.add(link("Carrier", tenant, "OWNS", "Load", id, Map.of()));
        changes.add(link("Load", id, "FOR", "Carrier", tenant, Map.of()));
        changes.add(link("User", "bolt", "WATCHES", "Load", id, Map.of()));
      }
      changes.add(
          link(
              "User",
              "bolt",
              "KNOWS",
              "Depot",
              tenant,
              Map.of("active", isOwn, "until", isOwn ? LATER : 0)));
    }
    write(changes);
  }

  /** The answer and the work. */
  Object read(Member query) {
    View view = planner.read(planner.key(query), graph.pinNewest());
    Watched.buildIndexes(view, graph);
    Object answer =
        attempt(() -> {
          view.begin(null, graph.pinNewest(), now, Map.of());
          while (!view.proceed(1000)) {}
          return checked(query, view.result());
        });
    return List.of(answer, view.work());
  }

  /** When the clock alone would have the query's view advanced. */
  long nextAlarm(Member query) {
    var watched = new Watched(planner, planner.key(query), graph);
    watched.buildIndexes();
    var _ = watched.catchUp();
    return watched.view.nextThresholdMillis();
  }

  /** Why a guard that wants no row refuses a commit, if a view decides it. */
  Object verdictOfView(Member query) {
    var guard = new Guard.None(query);
    var key = planner.key(query);
    return attempt(() -> {
      Result result = Watched.read(planner, key, graph.pinNewest());
      Failure failure = Verdicts.objection(guard, result.toMemberResult());
      return failure == null ? List.of() : failure.code();
    });
  }

  /** The same if the commit runs it. */
  Object verdict(Member query) {
    now += 2000;
    return graph.apply(now, new Commit(List.of(new Guard.None(query)), List.of()))
            instanceof Failure failure
        ? failure.code()
        : List.of();
  }

  Object watch(Member query) {
    var watched = new Watched(planner, planner.key(query), graph);
    watched.buildIndexes();
    List<Object> answers = new ArrayList<>();
    for (int i = 0; i < 6; i++) {
      boolean hasEnded = !answers.isEmpty() && answers.getLast() instanceof String;
      answers.add(hasEnded ? "ended" : attempt(() -> checked(query, watched.catchUp())));
      write(load(i % 2 == 0 ? "acme" : "bolt", common.nextInt(8)));
    }
    return answers;
  }

  Object commit(Commit commit) {
    // Long enough for the log's share to have come back.
    now += 2000;
    Outcome outcome = graph.apply(now, commit);
    return outcome instanceof Committed done ? done.results() : ((Failure) outcome).message();
  }

  /**
   * The longest range that a guard may pay for before this one, for the log still to decide it.
   * That takes no time, since a range is paid for before its fraction is refused.
   */
  List<Object> stepsLeftAfter(Member query) {
    long low = 0;
    Object answer = "too long";
    for (long step = 1 << 18; step > 0; step /= 2) {
      Member filler =
          new Member("RETURN range(1, $n) IS NULL OR true", Map.of("n", low + step + 0.5));
      Object next =
          commit(new Commit(List.of(new Guard.Some(filler), new Guard.Some(query)), List.of()));
      if (!next.equals(Verdicts.NEEDED.message())) {
        low += step;
        answer = next;
      }
    }
    assertThat(low).as("the longest range that is tried").isLessThan((1 << 19) - 1);
    return List.of(answer, low);
  }

  String explain(Member query) {
    return planner.explain(planner.key(query), graph.pinNewest());
  }

  /** The odd world has to answer as the other does, and the oracle is slow on its long values. */
  Object checked(Member query, Result result) {
    if (!isOdd) {
      assertThat(result.toMemberResult())
          .as(query.query())
          .isEqualTo(NaiveEvaluator.evaluate(query, naive.newest()));
    }
    return result.toMemberResult();
  }

  private static Object attempt(Supplier<Object> work) {
    try {
      return work.get();
    } catch (AbreastException refused) {
      return refused.code().name();
    }
  }

  /** Enough of them for plans to prefer an index. */
  void addManyHiddenLoads() {
    List<Change> changes = new ArrayList<>();
    for (int i = LOADS; i < 1500; i++) {
      changes.addAll(load("acme", i));
    }
    write(changes);
  }

  private List<Change> load(String tenant, int number) {
    boolean isOwn = tenant.equals("bolt");
    Random random = isOwn ? common : hidden;
    boolean isLarge = !isOwn && isOdd && number < 8;
    Map<String, Object> values = new HashMap<>();
    values.put("carrier", tenant);
    values.put("price", isLarge && number % 4 == 0 ? "free" : (Object) (long) random.nextInt(100));
    values.put("late", random.nextBoolean());
    values.put("sealed", isLarge ? "yes" : (Object) true);
    values.put("fragile", number % 3 > 0);
    values.put("due", random.nextBoolean() ? 0 : LATER);
    values.put("note", "x".repeat(isLarge ? 100_000 : random.nextInt(5)));
    values.put(
        "tags",
        LongStream.range(0, isLarge ? 10_000 : random.nextInt(4))
            .map(tag -> -tag)
            .boxed()
            .toList());
    String id = tenant + "-" + number;
    return List.of(
        put("Load", id, values),
        link("Load", id, "IN", "Yard", 1L, Map.of("bay", (long) random.nextInt(100))));
  }

  void write(List<Change> changes) {
    now += 10;
    var commit = new Commit(List.of(), changes);
    assertThat(graph.apply(now, commit)).isInstanceOf(Committed.class);
    naive.apply(now, commit);
  }

  static Change put(String label, Object id, Map<String, Object> values) {
    return new Change.Put(new VertexId(label, id), Update.setting(new HashMap<>(values)));
  }

  static Change link(
      String from, Object fromId, String type, String to, Object toId, Map<String, Object> values) {
    var edge = new EdgeId(new VertexId(from, fromId), type, new VertexId(to, toId));
    return new Change.Link(edge, Update.setting(new HashMap<>(values)));
  }

  @Override
  public void close() {
    graph.close();
  }
}
