package dev.abreast.graph;

import static dev.abreast.graph.Graphs.truck;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Outcome;
import dev.abreast.model.RetryKey;
import dev.abreast.model.Update;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RetryTest {
  private static final int DAY_SECONDS = 24 * 3600;

  private Graph graph = new Graph(new GraphOptions(0, 0));
  private long now = 1_000_000;

  private static Commit trip(String writer, long seq) {
    return Commit.of(Graphs.add(truck(1), "trips", 1L)).withRetryKey(new RetryKey(writer, seq));
  }

  private Outcome apply(Commit commit) {
    return graph.apply(now, commit);
  }

  private ErrorCode refusal(Commit commit) {
    return ((Failure) apply(commit)).code();
  }

  private void pass(int seconds) {
    for (int i = 0; i < seconds; i++) {
      now += 1000;
      graph.apply(now, List.of());
    }
  }

  @Test
  void aRetryGetsTheFirstOutcomeForAMinute() {
    Outcome first = apply(trip("w", 7));
    pass(60);
    assertThat(apply(trip("w", 7))).isEqualTo(first);
    assertThat(apply(trip("w", 3))).isInstanceOf(Committed.class);
    assertThat(apply(trip("other", 7))).isInstanceOf(Committed.class);
    assertThat(Graphs.property(graph.pinNewest(), truck(1), "trips")).isEqualTo(3L);
  }

  @Test
  void aRefusalIsRememberedAfterTheDataHasChanged() {
    Commit link =
        Commit.of(Graphs.link(truck(1), "TOWS", truck(2))).withRetryKey(new RetryKey("w", 1));
    Outcome first = apply(link);
    apply(Commit.of(Graphs.put(truck(1)), Graphs.put(truck(2))));
    assertThat(apply(link))
        .isEqualTo(first)
        .isEqualTo(new Failure(ErrorCode.MISSING_VERTEX, "[\"Truck\",1] does not exist", 0, 0, -1));
  }

  @Test
  void anotherBodyIsRefusedButAnotherOrderOfPropertiesIsNot() {
    RetryKey key = new RetryKey("w", 1);
    LinkedHashMap<String, Object> set = new LinkedHashMap<>(Map.of("a", 1L, "b", 2L));
    Outcome first =
        apply(Commit.of(new Change.Put(truck(1), Update.setting(set))).withRetryKey(key));
    Commit reordered = Commit.of(new Change.Put(truck(1), Update.setting(set.reversed())));
    assertThat(apply(reordered.withRetryKey(key))).isEqualTo(first);
    assertThat(refusal(trip("w", 1))).isEqualTo(ErrorCode.SEQ_REUSED);
  }

  @Test
  void anOldSeqIsNeverAppliedAgainWhileItsWriterIsRemembered() {
    apply(trip("w", 7));
    pass(70);
    assertThat(graph.stats().retryOutcomes()).isZero();
    assertThat(refusal(trip("w", 7))).isEqualTo(ErrorCode.OUTCOME_FORGOTTEN);
    pass(DAY_SECONDS);
    assertThat(refusal(trip("w", 7))).isEqualTo(ErrorCode.OUTCOME_FORGOTTEN);
    assertThat(apply(trip("w", 8))).isInstanceOf(Committed.class);
    pass(DAY_SECONDS + 200);
    assertThat(apply(trip("w", 7))).isInstanceOf(Committed.class);
  }

  @Test
  void oneWrongClockDoesNotEmptyTheTable() {
    Outcome first = apply(trip("w", 1));
    graph.apply(now + 365L * DAY_SECONDS * 1000, List.of());
    assertThat(apply(trip("w", 1))).isEqualTo(first);
  }

  @Test
  void neitherAClockThatFlipsNorAChangeOfLeaderAgesTheTable() {
    Outcome first = apply(trip("w", 1));
    for (int i = 0; i < 1000; i++) {
      long steadyMillis = ((long) (i / 10 % 2) << 50) + i;
      long timeMillis = now + i % 2 * 10_000L;
      graph.apply(
          new Stamp(FeatureLevel.TWO, timeMillis, steadyMillis, Stamp.NO_LIMIT),
          List.of(),
          () -> {});
    }
    assertThat(apply(trip("w", 1))).isEqualTo(first);
  }

  @Test
  void theTableIsCheckedBeforeTheDeadline() {
    Commit commit = new Commit(List.of(), List.of(), new RetryKey("w", 1), now);
    Outcome first = apply(commit);
    pass(1);
    assertThat(apply(commit)).isEqualTo(first).isInstanceOf(Committed.class);
  }

  @Test
  void anExpiredCommitStaysExpiredUnderASlowerClockAndAfterARestart() throws IOException {
    Commit commit = new Commit(List.of(), List.of(), null, now - 1);
    assertThat(refusal(commit)).isEqualTo(ErrorCode.EXPIRED);
    restart(true);
    now -= 5000;
    assertThat(refusal(commit)).isEqualTo(ErrorCode.EXPIRED);
  }

  @Test
  void aVotersCheckpointKeepsTheTableAndABackupDoesNot() throws IOException {
    apply(trip("w", 1));
    pass(70);
    Outcome second = apply(trip("w", 2));
    restart(true);
    assertThat(refusal(trip("w", 1))).isEqualTo(ErrorCode.OUTCOME_FORGOTTEN);
    assertThat(apply(trip("w", 2))).isEqualTo(second);
    restart(false);
    assertThat(apply(trip("w", 1))).isEqualTo(new Committed(3, now));
  }

  @Test
  void memoryStaysLevelUnderSteadyTrafficFromEverNewWriters() {
    long[] bytes = new long[3];
    for (int second = 0; second < bytes.length * (DAY_SECONDS + 1000); second++) {
      String writer = "w" + second;
      now += 1000;
      graph.apply(
          now, LongStream.range(0, 3).mapToObj(i -> CommitCodec.encode(trip(writer, i))).toList());
      bytes[second / (DAY_SECONDS + 1000)] = graph.stats().memoryBytes();
    }
    assertThat(bytes[2]).isLessThan(bytes[1] * 11 / 10);
    assertThat(graph.stats().retryOutcomes()).isBetween(3 * 60L, 3 * 70L);
  }

  private void restart(boolean withRetries) throws IOException {
    graph = Graphs.load(Graphs.bytes(graph.checkpoint(withRetries)), GraphOptions.DEFAULT);
  }
}
