package dev.abreast.graph;

import static dev.abreast.graph.Graphs.link;
import static dev.abreast.graph.Graphs.put;
import static dev.abreast.graph.Graphs.truck;
import static java.util.Collections.singletonMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import dev.abreast.model.RetryKey;
import dev.abreast.model.Stage;
import dev.abreast.model.VertexId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Short commits that work through a hub and leave it as it was, many times over. */
class RefusedWorkTest {
  private static final VertexId HUB = new VertexId("Depot", 0);
  private static final EdgePattern SPOKES = new EdgePattern(null, "AT", HUB);
  private static final Change FAILS = link(truck(1), "AT", truck(-1));
  private static final Commit DELETE = Commit.of(new Change.Delete(HUB));
  private static final int FLOOD = 2000;

  private Graph graph = hub(false);
  private long now = 1_000_000;

  @AfterEach
  void close() {
    graph.close();
  }

  static Stream<Commit> wasteful() {
    return Stream.of(
        Commit.of(new Change.Delete(HUB), FAILS),
        Commit.of(new Change.Unlink(SPOKES), new Change.Cypher(new Member("RETURN 1 / 0"))),
        Commit.of(new Change.Delete(HUB), FAILS).asPart(new Stage("s", 0, true)),
        new Commit(List.of(new Guard.Exists(SPOKES, Map.of("n", 1L))), List.of()),
        new Commit(
            Collections.nCopies(2, new Guard.Exists(SPOKES, singletonMap("n", null))), List.of()));
  }

  @ParameterizedTest
  @MethodSource("wasteful")
  void mostOfAFloodMustWaitAlikeOnEveryVoterWhileShortCommitsPass(Commit commit) {
    List<byte[]> entry = new ArrayList<>(Collections.nCopies(FLOOD, CommitCodec.encode(commit)));
    entry.add(CommitCodec.encode(Commit.of(new Change.Delete(truck(7)))));
    List<Outcome> outcomes = graph.apply(now, entry).outcomes();

    assertThat(outcomes.stream().filter(RefusedWorkTest::mustWait)).hasSizeGreaterThan(FLOOD / 2);
    assertThat(outcomes.getLast()).isInstanceOf(Committed.class);
    try (Graph twin = hub(true)) {
      assertThat(twin.apply(now, entry).outcomes()).isEqualTo(outcomes);
    }
  }

  @ParameterizedTest
  @MethodSource("wasteful")
  void oneSubjectsFloodLeavesTimeForAnotherAlsoAfterARestart(Commit commit) throws IOException {
    byte[] anns = Envelope.withSubject(CommitCodec.encode(commit), "ann");
    byte[] bobs = Envelope.withSubject(CommitCodec.encode(commit), "bob");
    assertThat(mustWait(graph.apply(now, Collections.nCopies(200, anns)).outcomes().getLast()))
        .isTrue();
    assertThat(mustWait(graph.apply(now, List.of(bobs)).outcomes().getFirst())).isTrue();
    graph = Graphs.load(Graphs.bytes(graph.checkpoint(true)), GraphOptions.DEFAULT);

    List<Outcome> flood = new ArrayList<>();
    for (int tenth = 1; tenth <= 30; tenth++) {
      now += 100;
      flood.addAll(graph.apply(now, Collections.nCopies(20, anns)).outcomes());
      if (tenth % 10 == 0) {
        assertThat(mustWait(graph.apply(now, List.of(bobs)).outcomes().getFirst())).isFalse();
      }
    }
    assertThat(flood).filteredOn(outcome -> !mustWait(outcome)).hasSizeGreaterThan(10);
  }

  @Test
  void aLongCommitThatHadToWaitAppliesInTheEndAlsoAfterARestart() throws IOException {
    byte[] wasteful = CommitCodec.encode(Commit.of(new Change.Delete(HUB), FAILS));
    graph.apply(now, Collections.nCopies(FLOOD, wasteful));
    graph = Graphs.load(Graphs.bytes(graph.checkpoint(true)), GraphOptions.DEFAULT);

    Commit delete = DELETE.withRetryKey(new RetryKey("w", 1));
    Outcome wait = graph.apply(now, delete);
    assertThat(mustWait(wait)).isTrue();
    now += ((Failure) wait).retryAfterMillis();
    assertThat(graph.apply(now, delete)).isInstanceOf(Committed.class);
    assertThat(graph.stats().edges()).isZero();
  }

  @Test
  void searchesThatHoldGetOnlyAShortBurstAlsoAfterARestart() throws IOException {
    Commit search =
        new Commit(List.of(new Guard.Exists(SPOKES, singletonMap("n", null))), List.of());
    List<Outcome> outcomes =
        graph.apply(now, Collections.nCopies(FLOOD, CommitCodec.encode(search))).outcomes();
    assertThat(outcomes).filteredOn(Committed.class::isInstance).hasSizeBetween(50, 100);

    graph = Graphs.load(Graphs.bytes(graph.checkpoint(true)), GraphOptions.DEFAULT);
    Outcome wait = graph.apply(now, search);
    assertThat(mustWait(wait)).isTrue();
    now += ((Failure) wait).retryAfterMillis();
    assertThat(graph.apply(now, search)).isInstanceOf(Committed.class);
  }

  @Test
  void oneWaitIsEnoughOnAQuietLogThatRemembersAnOutcome() {
    Guard search = new Guard.Exists(SPOKES, singletonMap("n", null));
    Commit searches = new Commit(Collections.nCopies(600, search), List.of());
    assertThat(graph.apply(now, searches.withRetryKey(new RetryKey("w", 1))))
        .isInstanceOf(Committed.class);

    Commit one = new Commit(List.of(search), List.of());
    long waitMillis = ((Failure) graph.apply(now, one)).retryAfterMillis();
    assertThat(waitMillis).isGreaterThan(2000);
    assertThat(graph.apply(now + waitMillis, one)).isInstanceOf(Committed.class);
  }

  /** Each would walk the hub many times, and index it, if refusals lost its index by key. */
  @Test
  @Timeout(60)
  void refusedSearchesByKeyStayCheapAndLeaveTheRightEdges() {
    Change byKey = new Change.Unlink(new EdgePattern(null, "AT", HUB, "none"));
    List<Change> changes =
        new ArrayList<>(List.of(new Change.Unlink(new EdgePattern(truck(5), "AT", HUB))));
    changes.addAll(Collections.nCopies(20, byKey));
    changes.add(FAILS);
    byte[] refused = CommitCodec.encode(new Commit(List.of(), changes));
    assertThat(graph.apply(now, Collections.nCopies(30 * FLOOD, refused)).outcomes())
        .allMatch(outcome -> ((Failure) outcome).code() == ErrorCode.MISSING_VERTEX);

    graph.apply(now, Commit.of(new Change.Unlink(new EdgePattern(null, "AT", HUB, ""))));
    assertThat(graph.stats().edges()).isZero();
  }

  private static boolean mustWait(Outcome outcome) {
    return outcome instanceof Failure failure && failure.code() == ErrorCode.OVERLOADED;
  }

  /** In reverse, the same graph has other handles and other leaves. */
  private static Graph hub(boolean isReversed) {
    List<Change> changes = new ArrayList<>(List.of(put(HUB)));
    for (int i = 0, count = 30_000; i < count; i++) {
      VertexId spoke = truck(isReversed ? count - 1 - i : i);
      changes.addAll(List.of(put(spoke), link(spoke, "AT", HUB)));
    }
    Graph made = new Graph();
    made.apply(0, new Commit(List.of(), changes));
    return made;
  }
}
