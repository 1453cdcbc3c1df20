package dev.abreast.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.cypher.Policies;
import dev.abreast.graph.CommitCodec;
import dev.abreast.graph.Graph;
import dev.abreast.graph.Verdicts;
import dev.abreast.live.LiveEngine;
import dev.abreast.live.terms.ClusterLink;
import dev.abreast.live.terms.Host;
import dev.abreast.live.terms.LiveOptions;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import dev.abreast.model.Rows;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.protocol.MemberUpdate;
import dev.abreast.protocol.RowDigest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The views of a long guard, on a real engine that runs on this thread. */
final class GuardConsoleTest implements ClusterLink {
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final GuardRoom room = new GuardRoom(150_000);
  private long silenceMillis;

  @Test
  void largeGuardsTakeTurnsOnceTheirRowsFillTheRoom() {
    try (Graph graph = new Graph()) {
      var engine = engineOn(graph);
      var rows = new Member("UNWIND range(10000, 22000) AS i RETURN i");
      var large = new Commit(List.of(new Guard.Unchanged("m", rows, "0".repeat(64))), List.of());
      var small = new Commit(List.of(new Guard.Some(rows)), List.of());
      var first = viewsOf(large, engine);
      assertThat(viewsOf(large, engine).isReady()).isTrue();

      assertThat(viewsOf(large, engine).failure())
          .extracting(Failure::code)
          .isEqualTo(ErrorCode.OVERLOADED);
      assertThat(viewsOf(small, engine).isReady()).isTrue();
      first.close();
      assertThat(viewsOf(large, engine).isReady()).isTrue();
    }
  }

  @Test
  void anUnchangedGuardHoldsAgainOnceItsRowsAreBack() {
    try (Graph graph = new Graph()) {
      String values =
          "RETURN l, l.id, 0.1, 9007199254740993, 0.0 / 0, date('2020-01-02'), {a: [null]}";
      var create = new Member("CREATE (l:Load {id: 1, at: point({x: 1, y: 2})}) " + values);
      var made = (Committed) graph.apply(0, Commit.of(new Change.Cypher(create)));
      String digest = RowDigest.of(made.results().getFirst().rows());
      var guard = new Guard.Unchanged("m", new Member("MATCH (l:Load) " + values), digest);
      var engine = engineOn(graph);
      var views = viewsOf(new Commit(List.of(guard), List.of()), engine);
      List<Boolean> held = new ArrayList<>();
      var other = new VertexId("Load", 2L);
      for (Change change : List.of(new Change.Put(other, Update.NONE), new Change.Delete(other))) {
        graph.apply(0, Commit.of(change));
        engine.onRevision();
        views.verdictsAt(
            graph.revision(), given -> held.add(given.objections().getFirst() == null));
        runTasks();
      }

      assertThat(held).containsExactly(false, true);
    }
  }

  @Test
  void aPushThatCrossesTheCloseIsNoFault() {
    for (int steps = 0; steps < 40; steps++) {
      try (Graph graph = new Graph()) {
        var engine = engineOn(graph);
        var guard = new Guard.Some(new Member("MATCH (l:Load) RETURN count(l)"));
        var views = viewsOf(new Commit(List.of(guard), List.of()), engine);
        graph.apply(0, Commit.of(new Change.Put(new VertexId("Load", 1L), Update.NONE)));
        engine.onRevision();
        views.verdictsAt(1, _ -> {});
        for (int i = 0; i < steps && !tasks.isEmpty(); i++) {
          tasks.remove().run();
        }
        views.close();
        runTasks();
        assertThat(views.failure()).as("closed after %d tasks", steps).isNull();
      }
    }
  }

  @Test
  void aGroupThatEndedForNowIsNotReportedAsFaulty() {
    try (Graph graph = new Graph()) {
      var engine = engineOn(graph);
      var commit = new Commit(List.of(new Guard.Some(new Member("RETURN 1"))), List.of());
      var views = viewsOf(commit, engine);
      assertThat(views.isReady()).isTrue();

      silenceMillis = 60_000;
      engine.onTimer();
      views.verdictsAt(1, _ -> {});
      runTasks();
      assertThat(views.failure()).extracting(Failure::code).isEqualTo(ErrorCode.UNAVAILABLE);
    }
  }

  @Test
  void aGuardThatWantsNoRowDoesNotHoldWhereAPermissionFails() {
    try (Graph graph = new Graph()) {
      graph.apply(0, Commit.of(new Change.Cypher(new Member("CREATE (:Ban {id: 1, who: 'ann'})"))));
      var engine = engineOn(graph);
      engine.onRevision();
      var bans =
          new Member("MATCH (b:Ban) WHERE b.who IN $auth.sub RETURN b", Map.of("auth.sub", "ann"));
      var commit = new Commit(List.of(new Guard.None(bans)), List.of());
      var views = viewsOf(commit, engine);
      List<Verdicts> given = new ArrayList<>();
      views.verdictsAt(1, given::add);
      runTasks();

      assertThat(given.getFirst().objections().getFirst()).isNotNull();
    }
  }

  @Test
  void onlyAnUnchangedGuardKeepsItsRowsAndDeltasStillFit() {
    var query = new Member("MATCH (l:Load) RETURN l.id AS id");
    var rows = new Rows(List.of("id"), List.of(List.of(1L), List.of(2L)));
    var results = new GuardResults();
    results.put("m", new Guard.Unchanged("m", query, ""), rows);
    assertThat(results.get("m")).isEqualTo(rows);

    var none = new Guard.None(query);
    results.put("m", none, rows);
    var kept = (Rows) results.get("m");
    assertThat(kept.rows()).containsExactly(List.of(), List.of());
    Rows one = new MemberUpdate.Edit(List.of(0), List.of(), 1).applyTo(kept);
    Rows empty = new MemberUpdate.Edit(List.of(0, 1), List.of(), 0).applyTo(kept);
    assertThat(Verdicts.objection(none, one)).isNotNull();
    assertThat(Verdicts.objection(none, empty)).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (s:Shift) WHERE s.at = $at AND toLower(s.depot) IN $auth.depots RETURN s",
        "MATCH (s:Shift) WITH s WHERE toLower(s.depot) IN $auth.depots AND s.at = $at RETURN s",
        "MATCH (s:Shift) WHERE any(d IN $auth.depots WHERE s.at = $at AND d = toLower(s.depot)) RETURN s"
      })
  void aNoneGuardWhoseTestOfAClaimFailsHoldsNeitherInAViewNorInACommit(String text) {
    var query = new Member(text, Map.of("at", 5L, "auth.depots", List.of("north")));
    var commit = new Commit(List.of(new Guard.None(query)), List.of());

    assertThat(refusals(commit, "SOUTH")).containsExactly(null, null);
    assertThat(refusals(commit, "NORTH")).containsOnly(ErrorCode.GUARD_FAILED);
    assertThat(refusals(commit, List.of("NORTH"))).containsOnly(ErrorCode.QUERY_FAILED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"RETURN {`$int`: '5'}", "RETURN [{`$double`: '5'}]"})
  void rowsThatNoPushCouldCarryDecideAGuardAllTheSame(String ending) {
    var query = new Member("MATCH (l:Load) " + ending);
    for (Guard guard : List.of(new Guard.Some(query), new Guard.None(query))) {
      try (Graph graph = new Graph()) {
        var engine = engineOn(graph);
        var views = viewsOf(new Commit(List.of(guard), List.of()), engine);
        var load = new VertexId("Load", 1L);
        List<Boolean> held = new ArrayList<>();
        for (Change change : List.of(new Change.Put(load, Update.NONE), new Change.Delete(load))) {
          graph.apply(0, Commit.of(change));
          engine.onRevision();
          views.verdictsAt(
              graph.revision(), given -> held.add(given.objections().getFirst() == null));
          runTasks();
        }

        assertThat(views.failure()).isNull();
        assertThat(held).containsExactly(guard instanceof Guard.Some, guard instanceof Guard.None);
      }
    }
  }

  @Test
  void anElementThatItsLoopSkipsCausesNoError() {
    var grants =
        List.of(
            Map.of("kind", "region", "scope", "north"),
            Map.of("kind", "depot", "scope", Map.of("name", "north")));
    var query =
        new Member(
            "MATCH (s:Shift) WHERE any(g IN $auth.grants WHERE g.kind = $kind AND g.scope.name = s.depot) RETURN s",
            Map.of("kind", "depot", "auth.grants", grants));

    assertThat(refusals(new Commit(List.of(new Guard.None(query)), List.of()), "south"))
        .containsExactly(null, null);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          (s:Shift) WHERE s.at / 0 > 1                                     | QUERY_FAILED
          (s:Shift {depot: $auth.sub}) WHERE s.at / 0 > 1                  | QUERY_FAILED
          (s:Shift) WHERE toLower(s.depot) = $auth.sub AND s.at / 0 > 1    | QUERY_FAILED
          (s:Shift {depot: $auth.sub}) WHERE s.by = $auth.sub OR s.at / 0 > 1 | QUERY_FAILED
          (s:Shift {at: 5}) WHERE $auth.sub IN s.depot                     | QUERY_FAILED
          (s:Shift) WITH s WHERE s.at = 5 AND $auth.sub IN s.depot         | QUERY_FAILED
          (s:Shift {at: 7}) WHERE $auth.sub IN s.depot                     |
          (s:Shift) WITH s WHERE s.at = 7 AND $auth.sub IN s.depot         |
          (s:Shift {id: 2}) WHERE $auth.sub IN s.depot                     |
          (s:Shift)-[:ON]->(:Truck) WHERE $auth.sub IN s.depot             |
          """)
  void aGuardGivesOneAnswerWhetherShortOrLong(String match, @Nullable ErrorCode expected) {
    var query = new Member("MATCH " + match + " RETURN s", Map.of("auth.sub", "north"));
    var policies = new Policies(Map.of("Depot", "true"), Map.of());
    for (Member each : List.of(query, policies.applyTo(query, Policies.Use.OTHER_GUARD))) {
      assertThat(refusals(new Commit(List.of(new Guard.None(each)), List.of()), "north"))
          .containsExactly(expected, expected);
    }
  }

  /** What views and a commit make of one guard, given one shift of this depot. */
  private List<@Nullable ErrorCode> refusals(Commit commit, Object depot) {
    try (Graph graph = new Graph()) {
      Update shift = Update.setting(Map.of("at", 5L, "depot", depot));
      graph.apply(0, Commit.of(new Change.Put(new VertexId("Shift", 1L), shift)));
      var views = viewsOf(commit, engineOn(graph));
      List<@Nullable Outcome> outcomes = new ArrayList<>();
      views.verdictsAt(1, verdicts -> outcomes.addAll(verdicts.objections()));
      runTasks();
      outcomes.add(graph.apply(0, commit));
      assertThat(outcomes).hasSize(2);
      return outcomes.stream()
          .map(each -> each instanceof Failure failure ? failure.code() : null)
          .toList();
    }
  }

  private LiveEngine engineOn(Graph graph) {
    var host = new Host(tasks::add, tasks::add, 1, tasks::add, 1, () -> 0, () -> 0);
    return new LiveEngine(graph, LiveOptions.forHeap(1 << 28), host, this);
  }

  private GuardConsole viewsOf(Commit commit, LiveEngine engine) {
    var views = new GuardConsole(engine.lane(tasks::add), room, CommitCodec.encode(commit));
    runTasks();
    return views;
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  @Override
  public String clusterId() {
    return "test";
  }

  @Override
  public void confirm(long waitMillis, LongConsumer confirmed, Consumer<Failure> failed) {
    confirmed.accept(0);
  }

  @Override
  public long lagMillis() {
    return 0;
  }

  @Override
  public long silenceMillis() {
    return silenceMillis;
  }

  @Override
  public void requestEmptyCommit() {}
}
