package dev.abreast.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import dev.abreast.model.RetryKey;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Commits that return much, and the table that keeps their outcomes for retries. */
final class LongResultsTest {
  private static final int MIB = 1 << 20;

  @AutoClose private Graph graph = new Graph();
  private long now = 1_000_000;
  private long seq;

  @Test
  void aRetryGetsAResultOfAnyLengthAlsoAfterARestart() throws IOException {
    // Around 16,383 bytes, the stored length takes another form.
    for (int length = 16_300; length <= 16_400; length++) {
      Commit commit = returning(length);
      assertThat(textOf(apply(commit))).hasSize(length);
      assertThat(textOf(apply(commit))).hasSize(length);
    }
    List<Commit> commits = List.of(returning(MIB), returning(5), returning(2 * MIB - 100));
    List<Outcome> first = commits.stream().map(this::apply).toList();
    assertThat(textOf(first.getFirst())).isEqualTo("x".repeat(MIB));
    try (Graph old = graph) {
      graph = Graphs.load(Graphs.bytes(old.checkpoint(true)), GraphOptions.DEFAULT);
    }
    assertThat(commits.stream().map(this::apply).toList()).isEqualTo(first);
    assertThat(graph.stats().vertices()).isEqualTo(seq);
  }

  @ParameterizedTest
  @CsvSource({"ELEVEN, 16000", "TWELVE, 2097152"})
  void pastTheLimitOfItsLevelACommitChangesNothing(FeatureLevel given, int limit) {
    graph.close();
    graph = new Graph(GraphOptions.DEFAULT, given);
    assertThat(textOf(apply(returning(limit - 100)))).hasSize(limit - 100);
    Failure failure = (Failure) apply(returning(limit));
    assertThat(failure.code()).isEqualTo(ErrorCode.TOO_LARGE);
    assertThat(failure.message()).contains("returns at most " + limit);
    assertThat(graph.stats().vertices()).isOne();
  }

  @Test
  void oneEntryGivesOnlyAFewLongResultsAgain() {
    Commit commit = returning(MIB);
    Outcome first = apply(commit);
    List<Outcome> again = applyEntry(Collections.nCopies(20, CommitCodec.encode(commit)));
    assertThat(again.subList(0, 8)).containsOnly(first);
    assertThat(again.subList(8, 20)).allMatch(LongResultsTest::isOverloaded);
    assertThat(apply(commit)).isEqualTo(first);
  }

  @Test
  void longResultsLeaveRoomForShortOnesAndFindItAgainAfterAMinute() {
    Outcome last;
    do {
      last = apply(returning(MIB));
    } while (last instanceof Committed && seq < 100);
    assertThat(((Failure) last).message()).contains("table of recent outcomes is full");
    assertThat(seq).isBetween(30L, 34L);
    assertThat(textOf(apply(returning(15_000)))).hasSize(15_000);

    for (int second = 0; second < 66; second++) {
      now += 1000;
      applyEntry(List.of());
    }
    assertThat(textOf(apply(returning(MIB)))).hasSize(MIB);
    assertThat(graph.stats().vertices()).isEqualTo(seq - 1);
  }

  @Test
  void shortRequestsForLongResultsKeepToTheShareOfSteps() {
    var text = Map.<String, Object>of("text", "x".repeat(MIB));
    apply(Commit.of(new Change.Cypher(new Member("CREATE (:Doc {id: 1, text: $text})", text))));
    Commit read = Commit.of(new Change.Cypher(new Member("MATCH (d:Doc {id: 1}) RETURN d")));
    List<Outcome> outcomes = applyEntry(Collections.nCopies(200, CommitCodec.encode(read)));
    assertThat(outcomes.getFirst()).isInstanceOf(Committed.class);
    assertThat(outcomes.subList(32, 200)).allMatch(LongResultsTest::isOverloaded);
  }

  @Test
  void aShortRequestHasTheStepsToReturnAMebibyteOfText() {
    var text = Map.<String, Object>of("text", "x".repeat(1000));
    var statement = new Member("UNWIND range(1, 1100) AS n RETURN n, $text", text);
    assertThat(apply(Commit.of(new Change.Cypher(statement))))
        .isInstanceOfSatisfying(
            Committed.class, it -> assertThat(it.results().getFirst().rows()).hasSize(1100));
  }

  private Commit returning(int length) {
    var statement =
        new Member(
            "CREATE (:Load {id: $id}) RETURN $text",
            Map.of("id", ++seq, "text", "x".repeat(length)));
    return Commit.of(new Change.Cypher(statement)).withRetryKey(new RetryKey("w", seq));
  }

  private Outcome apply(Commit commit) {
    byte[] encoded = CommitCodec.encode(commit);
    Outcome outcome = applyEntry(List.of(encoded)).getFirst();
    now += encoded.length / 1000; // Long commits must keep to the cluster's share of steps.
    return outcome;
  }

  private List<Outcome> applyEntry(List<byte[]> commits) {
    return graph
        .apply(new Stamp(graph.level(), now += 10, now, 256L * MIB), commits, () -> {})
        .outcomes();
  }

  private static boolean isOverloaded(Outcome outcome) {
    return outcome instanceof Failure failure && failure.code() == ErrorCode.OVERLOADED;
  }

  private static String textOf(Outcome outcome) {
    assertThat(outcome).isInstanceOf(Committed.class);
    return String.valueOf(((Committed) outcome).results().getFirst().rows().getFirst().getFirst());
  }
}
