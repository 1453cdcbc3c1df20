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
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import dev.abreast.model.Rows;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.protocol.MemberUpdate;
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
  private long silenceMillis;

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
    assertThat(GuardConsole.neededOf(rows, new Guard.Unchanged("m", query, ""))).isEqualTo(rows);

    var none = new Guard.None(query);
    var kept = (Rows) GuardConsole.neededOf(rows, none);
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
  void aNoneGuardWhosePermissionFailsHoldsNeitherInAViewNorInACommit(String text) {
    var query = new Member(text, Map.of("at", 5L, "auth.depots", List.of("north")));
    var commit = new Commit(List.of(new Guard.None(query)), List.of());

    assertThat(refusals(commit, "SOUTH")).containsExactly(null, null);
    assertThat(refusals(commit, "NORTH")).containsOnly(ErrorCode.GUARD_FAILED);
    assertThat(refusals(commit, List.of("NORTH"))).containsOnly(ErrorCode.GUARD_FAILED);
  }

  @Test
  void anElementThatItsLoopSkipsLeavesNoDoubt() {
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
          (s:Shift {at: 7}) WHERE $auth.sub IN s.depot                     | GUARD_FAILED
          (s:Shift) WITH s WHERE s.at = 7 AND $auth.sub IN s.depot         | GUARD_FAILED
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
    var views = new GuardConsole(engine.lane(tasks::add), CommitCodec.encode(commit));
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
