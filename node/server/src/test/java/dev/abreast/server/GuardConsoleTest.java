package dev.abreast.server;

import static org.assertj.core.api.Assertions.assertThat;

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
import dev.abreast.model.Rows;
import dev.abreast.protocol.MemberUpdate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;

/** The views of a long guard, on a real engine that runs on this thread. */
final class GuardConsoleTest implements ClusterLink {
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private long silenceMillis;

  @Test
  void aGroupThatEndedForNowIsNotReportedAsFaulty() {
    try (Graph graph = new Graph()) {
      var host = new Host(tasks::add, tasks::add, 1, tasks::add, 1, () -> 0, () -> 0);
      var engine = new LiveEngine(graph, LiveOptions.forHeap(1 << 28), host, this);
      var commit = new Commit(List.of(new Guard.Some(new Member("RETURN 1"))), List.of());
      var views = new GuardConsole(engine.lane(tasks::add), CommitCodec.encode(commit));
      runTasks();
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
      var host = new Host(tasks::add, tasks::add, 1, tasks::add, 1, () -> 0, () -> 0);
      var engine = new LiveEngine(graph, LiveOptions.forHeap(1 << 28), host, this);
      engine.onRevision();
      var bans =
          new Member("MATCH (b:Ban) WHERE b.who IN $auth.sub RETURN b", Map.of("auth.sub", "ann"));
      var commit = new Commit(List.of(new Guard.None(bans)), List.of());
      var views = new GuardConsole(engine.lane(tasks::add), CommitCodec.encode(commit));
      runTasks();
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
