package dev.abreast.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.decide.ConsoleLag;
import dev.abreast.graph.decide.DiskRoom;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import dev.abreast.model.RetryKey;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What a leader takes while the voters' disks are short of room. */
class FullDisksTest {
  private static final DiskRoom SHORT = new DiskRoom(-1, 1 << 20);
  private static final DiskRoom FULL = new DiskRoom(-1, -1);
  private static final DiskRoom AMPLE = new DiskRoom(1 << 30, 1 << 30);

  private final PlayedLeader leader = new PlayedLeader(1, FeatureLevel.NEWEST);

  @AfterEach
  void close() {
    leader.close();
  }

  private static Change put(String label, long id) {
    return new Change.Put(new VertexId(label, id), Update.setting(Map.of("set", "x".repeat(999))));
  }

  private static Change cypher(String text) {
    return new Change.Cypher(new Member(text));
  }

  private boolean isTaken(Change... changes) {
    return isTaken(Commit.of(changes));
  }

  private boolean isTaken(Commit commit) {
    List<Outcome> answer = leader.submit(commit);
    leader.finish();
    if (answer.getFirst() instanceof Failure refusal) {
      assertThat(refusal.code()).isEqualTo(ErrorCode.GRAPH_FULL);
      assertThat(refusal.settlesEveryAttempt()).isFalse();
    }
    return answer.getFirst() instanceof Committed;
  }

  private void report(DiskRoom room) {
    leader.sequencer.onReports(ConsoleLag.NONE, room);
  }

  @Test
  void onlyDeletesAreTakenUntilThereIsRoom() {
    assertThat(isTaken(put("A", 1), put("A", 2), put("A", 3))).isTrue();
    report(SHORT);
    Change delete = new Change.Delete(new VertexId("A", 1L));
    assertThat(isTaken(put("A", 1))).isFalse();
    assertThat(isTaken(delete, put("A", 4))).isFalse();
    assertThat(isTaken(cypher("MATCH (a:A) set a.n = 1"))).isFalse();
    assertThat(isTaken(cypher("MATCH (a:A {id: 2}) DELETE a"), cypher("CREATE (:A {id: 5})")))
        .isFalse();

    assertThat(isTaken(delete, put("_Update", 1))).isTrue();
    assertThat(isTaken(cypher("MATCH (a:A {id: 3}) REMOVE a.set"))).isTrue();
    Guard guard = new Guard.Exists(new VertexId("A", 2L), Map.of());
    Change statement = cypher("MATCH (a:A {id: 2}) DETACH DELETE a");
    assertThat(isTaken(new Commit(List.of(guard), List.of(statement)))).isTrue();

    report(FULL);
    assertThat(isTaken(delete)).isFalse();
    report(AMPLE);
    assertThat(isTaken(put("A", 1))).isTrue();
  }

  @Test
  void whatHasBeenTakenSinceTheReportCounts() {
    report(new DiskRoom(2500, 1 << 20));
    assertThat(List.of(isTaken(put("A", 1)), isTaken(put("A", 2)), isTaken(put("A", 3))))
        .containsExactly(true, true, false);
  }

  @Test
  void aStatementIsChargedByWhatItDeletes() {
    for (long batch = 0; batch < 10; batch++) {
      var vertex = new VertexId("A", batch + "x".repeat(900));
      assertThat(isTaken(new Change.Put(vertex, Update.setting(Map.of("batch", batch))))).isTrue();
    }
    IntStream.range(0, 100).forEach(_ -> report(new DiskRoom(-1, 3500)));
    List<List<Outcome>> answers =
        IntStream.range(0, 10)
            .mapToObj(batch -> cypher("MATCH (a:A {batch: " + batch + "}) DELETE a"))
            .map(statement -> leader.submit(Commit.of(statement)))
            .toList();
    leader.finish();
    assertThat(answers).allMatch(answer -> answer.size() == 1);
    assertThat(answers).filteredOn(answer -> answer.getFirst() instanceof Committed).hasSize(3);
    assertThat(leader.graph.stats().vertices()).isEqualTo(7);
    assertThat(leader.sequencer.unloggedCommits()).isZero();
  }

  @Test
  void aStatementIsJudgedByItsClausesAndNotByItsWords() {
    report(SHORT);
    assertThat(isTaken(cypher("// the oldest set\nMATCH (a:A {was: 'create'}) DELETE a"))).isTrue();
    assertThat(isTaken(cypher("MATCH (a:A) FOREACH (_ IN [1] | REMOVE a:B, a.merge)"))).isTrue();
    assertThat(isTaken(cypher("MATCH (a:A) FOREACH (_ IN [1] | SET a:B)"))).isFalse();
    assertThat(isTaken(cypher("MATCH (a:A) CALL (a) { MERGE (:B {id: 1}) } DELETE a"))).isFalse();
  }

  @Test
  void bookkeepingLeavesRoomForDeletes() {
    report(SHORT);
    Map<String, Object> state = Map.of("state", "x".repeat(5000));
    assertThat(isTaken(new Change.Put(new VertexId("_Update", 1L), Update.setting(state))))
        .isFalse();
    long freeBytes = 20_000;
    while (isTaken(put("_Update", 1))) {
      freeBytes -= 1050;
      for (int i = 0; i < 100; i++) {
        report(new DiskRoom(-1, freeBytes));
      }
    }
    assertThat(freeBytes).isBetween(9000L, 12_000L);
    assertThat(isTaken(new Change.Delete(new VertexId("_Update", 1L)))).isTrue();
  }

  @Test
  void aRepeatGetsItsFirstOutcomeEvenIfThatIsStillUnderWay() {
    Commit first = Commit.of(put("A", 1)).withRetryKey(new RetryKey("w", 1));
    List<Outcome> answer = leader.submit(first);
    report(FULL);
    List<Outcome> repeated = leader.submit(first);
    leader.finish();
    assertThat(repeated).isEqualTo(answer).hasOnlyElementsOfType(Committed.class).hasSize(1);

    Commit next = Commit.of(put("A", 2)).withRetryKey(new RetryKey("w", 2));
    assertThat(isTaken(first)).isTrue();
    assertThat(isTaken(next)).isFalse();
    report(AMPLE);
    assertThat(isTaken(next)).isTrue();
    assertThat(leader.graph.revision()).isEqualTo(2);
  }

  @Test
  void theRoomIsThatOfAMajorityOfThoseInTouch() {
    assertThat(DiskRoom.ofMajority(List.of(FULL, AMPLE, AMPLE), 3)).isEqualTo(AMPLE);
    assertThat(DiskRoom.ofMajority(List.of(FULL, SHORT, AMPLE), 3)).isEqualTo(SHORT);
    assertThat(DiskRoom.ofMajority(List.of(AMPLE, SHORT), 3)).isEqualTo(SHORT);
    assertThat(DiskRoom.ofMajority(List.of(AMPLE), 3)).isEqualTo(AMPLE);
  }
}
