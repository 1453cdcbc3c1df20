package dev.abreast.graph;

import static dev.abreast.graph.GraphOptions.DEFAULT;
import static dev.abreast.graph.Graphs.truck;
import static dev.abreast.model.ErrorCode.GRAPH_FULL;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import dev.abreast.model.RetryKey;
import dev.abreast.model.Update;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LimitTest {
  private static final long LIMIT_BYTES = 100_000;

  private Graph graph = new Graph();
  private final Graph replica = new Graph();
  private long now = 1_000;

  @BeforeEach
  void logTheLimit() {
    setLimit(LIMIT_BYTES);
  }

  @Test
  void growthPastTheLimitIsRefusedUntilADeleteMakesRoom() throws IOException {
    int held = fill();
    assertThat(graph.stats().sizeBytes()).isBetween(LIMIT_BYTES - 1_200, LIMIT_BYTES);
    assertThat(graph.stats().vertices()).isEqualTo(held);
    restart();
    assertFull(apply(document(held)));
    assertThat(apply(Commit.of(new Change.Delete(truck(0))))).isInstanceOf(Committed.class);
    assertThat(apply(document(held))).isInstanceOf(Committed.class);
  }

  @Test
  void aGraphPastItsLimitTakesWhatDoesNotGrowItEvenFromANewWriter() {
    fill();
    setLimit(LIMIT_BYTES / 2);
    assertThat(apply(Commit.of(Graphs.put(truck(1), "text", "y".repeat(1000)))))
        .isInstanceOf(Committed.class);
    assertThat(apply(by("new", 1, Commit.of(new Change.Delete(truck(0))))))
        .isInstanceOf(Committed.class);
  }

  @Test
  void aRetryOfARefusedCommitIsRefusedThoughThereIsRoomNow() {
    Commit commit = by("w", 1, document(fill()));
    Outcome first = apply(commit);
    assertFull(first);
    setLimit(2 * LIMIT_BYTES);
    assertThat(apply(commit)).isEqualTo(first);
  }

  @Test
  void pastTheirCapOnlyNewNamesAreRefusedUntilOthersHaveBeenIdleForADay() throws IOException {
    int names = 0;
    while (apply(by("w" + names, 1, Commit.of())) instanceof Committed) {
      names++;
    }
    GraphStats before = graph.stats();
    assertThat(before.writers()).isEqualTo(names);
    assertThat(before.sizeBytes()).isBetween(LIMIT_BYTES / 4, LIMIT_BYTES / 4 + 100);
    pass(23 * 3600);
    restart();
    assertThat(graph.stats().sizeBytes()).isEqualTo(before.sizeBytes());
    assertFull(apply(by("another", 1, Commit.of())));
    assertThat(apply(by("w0", 2, Commit.of()))).isInstanceOf(Committed.class);
    assertThat(apply(Commit.of())).isInstanceOf(Committed.class);

    pass(2 * 3600);
    assertThat(apply(by("another", 1, Commit.of()))).isInstanceOf(Committed.class);
    assertThat(graph.stats().writers()).isEqualTo(2);
    restart();
    assertThat(graph.stats().writers()).isEqualTo(2);
  }

  @Test
  void aGraphThatTakesMoreMemoryThanItsSizeGetsLessRoom() {
    long capacity = 100 << 20;
    var options = new GraphOptions(0, 0, capacity);
    graph = new Graph(options);
    Map<String, Object> flags = new HashMap<>();
    IntStream.range(0, 1500).forEach(i -> flags.put("p" + i, true));
    Outcome outcome;
    int id = 0;
    do {
      if (id % 100 == 0) {
        setLimit(options.roomBytes(graph.stats()));
      }
      Commit commit = Commit.of(new Change.Put(truck(id++), Update.setting(flags)));
      outcome = graph.apply(now, commit);
    } while (outcome instanceof Committed);
    assertFull(outcome);
    assertThat(graph.stats().sizeBytes()).isLessThan(capacity);
    assertThat(graph.stats().memoryBytes()).isBetween(capacity * 3 / 2, capacity * 2);
    graph.close();
  }

  @Test
  void theRowsThatCommitsReturnCannotFillTheRetryTable() throws IOException {
    var returning = new Member("RETURN $text", Map.of("text", "x".repeat(15_000)));
    Commit commit = Commit.of(new Change.Cypher(returning));
    long seq = 0;
    for (; graph.stats().memoryBytes() < 80 << 20 && seq < 6000; now += 5) {
      apply(by("w", ++seq, commit));
    }
    assertThat(graph.stats().memoryBytes()).isBetween(64L << 20, 79L << 20);
    restart();
    assertThat(((Failure) apply(by("w", ++seq, commit))).code()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(apply(by("w", ++seq, Commit.of()))).isInstanceOf(Committed.class);
    pass(70);
    assertThat(apply(by("w", ++seq, commit))).isInstanceOf(Committed.class);
  }

  /** Returns how many documents fitted. */
  private int fill() {
    int held = 0;
    while (apply(document(held)) instanceof Committed) {
      held++;
    }
    return held;
  }

  private static Commit document(int id) {
    return Commit.of(Graphs.put(truck(id), "text", "x".repeat(1000)));
  }

  private static Commit by(String writer, long seq, Commit commit) {
    return commit.withRetryKey(new RetryKey(writer, seq));
  }

  private Outcome apply(Commit commit) {
    Applied applied = graph.apply(now, List.of(CommitCodec.encode(commit)));
    if (applied.block() != null) {
      replica.replay(applied.block());
    }
    return applied.outcomes().getFirst();
  }

  private void setLimit(long bytes) {
    graph.apply(new Stamp(FeatureLevel.TWO, now, now, bytes), List.of(), () -> {});
  }

  private void pass(int seconds) {
    for (int i = 0; i < seconds; i++) {
      now += 1000;
      graph.apply(now, List.of());
    }
  }

  private void restart() throws IOException {
    graph = Graphs.load(Graphs.bytes(graph.checkpoint(true)), DEFAULT);
  }

  private static void assertFull(Outcome outcome) {
    assertThat(((Failure) outcome).code()).isEqualTo(GRAPH_FULL);
  }
}
