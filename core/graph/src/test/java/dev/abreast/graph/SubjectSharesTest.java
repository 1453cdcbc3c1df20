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
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** One console's subject that takes all it can of what the log has for everyone. */
class SubjectSharesTest {
  private static final long LIMIT_BYTES = 4 << 20;
  private static final Commit LONG = cypher("UNWIND range(1, 20000) AS i RETURN sum(i * i)");
  private static final Commit RETURNS_MUCH = cypher("RETURN range(1000000, 1001800)");

  private Graph graph = new Graph();
  private long now = 1_000_000;

  @AfterEach
  void close() {
    graph.close();
  }

  @Test
  void itLeavesTimeForOthersAndStillGetsMostOfIt() {
    int alone = flood(400, Envelope.withSubject(CommitCodec.encode(LONG), "ann"));
    apply("bob", LONG);

    int beside = flood(200, Envelope.withSubject(CommitCodec.encode(LONG), "ann"));
    for (int i = 0; i < 4; i++) {
      beside += flood(50, Envelope.withSubject(CommitCodec.encode(LONG), "ann"));
      assertThat(apply("bob", LONG)).isInstanceOf(Committed.class);
    }
    assertThat(beside).isBetween(alone / 2, alone - 1);
  }

  @Test
  void whileNobodyElseWantsTheLogsTimeItGetsAsMuchAsABackEnd() {
    int backEnd = flood(200, CommitCodec.encode(LONG));
    now += 10_000;
    assertThat(flood(200, Envelope.withSubject(CommitCodec.encode(LONG), "ann")))
        .isEqualTo(backEnd)
        .isLessThan(200);
  }

  @Test
  void itsDebtLastsThroughARestartAndOneWaitIsEnough() throws IOException {
    untilRefused(_ -> LONG);
    apply("bob", LONG);
    Outcome wait = apply("ann", LONG);
    restart();
    assertThat(apply("ann", LONG)).isEqualTo(wait);
    now += ((Failure) wait).retryAfterMillis();
    assertThat(apply("ann", LONG)).isInstanceOf(Committed.class);
  }

  @Test
  void itLeavesRoomForOthersOutcomesAndItsOwnAreStillRecalled() throws IOException {
    IntFunction<Commit> draft = seq -> RETURNS_MUCH.withRetryKey(new RetryKey("ann", seq));
    int refused =
        untilRefused(seq -> {
          now += 10;
          return draft.apply(seq);
        });
    assertThat(refused).isGreaterThan(2000);
    restart();

    assertMustWait(apply("ann", draft.apply(refused)));
    assertThat(apply("ann", draft.apply(refused - 1))).isInstanceOf(Committed.class);
    assertThat(apply("bob", RETURNS_MUCH.withRetryKey(new RetryKey("bob", 1))))
        .isInstanceOf(Committed.class);
    for (int second = 0; second < 131; second++, now += 1000) {
      apply(CommitCodec.encode(Commit.of()));
    }
    assertThat(apply("ann", draft.apply(refused))).isInstanceOf(Committed.class);
  }

  @Test
  void itLeavesNamesForOthersAmongACrowdAndKeepsThoseThatItHas() throws IOException {
    int refused =
        untilRefused(i -> {
          assertThat(apply("visitor" + i, named("visitor" + i, 1))).isInstanceOf(Committed.class);
          return named("w".repeat(200) + i, 1);
        });
    restart();

    assertMustWait(apply("ann", named("more", 1)));
    assertThat(apply("ann", named("w".repeat(200) + (refused - 1), 2)))
        .isInstanceOf(Committed.class);
    assertThat(apply(CommitCodec.encode(named("backend", 1)))).isInstanceOf(Committed.class);
  }

  @Test
  void aNameThatIsKeptInUseGoesOnCountingAndOneThatIsNotStops() {
    int refused = untilRefused(i -> named("w" + i, 1));
    for (int halfDay = 1; halfDay <= 6; halfDay++) {
      passHalfADay();
      for (int i = 1; i < refused; i++) {
        assertThat(apply("ann", named("w" + i, 1 + halfDay))).isInstanceOf(Committed.class);
      }
      assertMustWait(apply("ann", named("more", 1)));
    }
    for (int halfDay = 0; halfDay < 5; halfDay++) {
      passHalfADay();
    }
    assertThat(apply("ann", named("more", 1))).isInstanceOf(Committed.class);
  }

  @Test
  void aRetryIsKnownWhetherOrNotItNamesItsSubject() {
    Outcome first = apply(CommitCodec.encode(named("w", 1)));
    assertThat(apply("ann", named("w", 1))).isEqualTo(first);
  }

  /** Sends a commit every 10 ms, and counts those that apply. */
  private int flood(int times, byte[] commit) {
    int applied = 0;
    for (int i = 0; i < times; i++, now += 10) {
      applied += apply(commit) instanceof Committed ? 1 : 0;
    }
    return applied;
  }

  private void passHalfADay() {
    // The table's age goes by a second an entry while it holds an outcome.
    for (int second = 0; second < 70; second++, now += 1000) {
      apply(CommitCodec.encode(Commit.of()));
    }
    now += 12 * 3_600_000;
  }

  /** The number of the first of Ann's commits that must wait. */
  private int untilRefused(IntFunction<Commit> commits) {
    for (int i = 1; ; i++) {
      Outcome outcome = apply("ann", commits.apply(i));
      if (!(outcome instanceof Committed)) {
        assertMustWait(outcome);
        return i;
      }
    }
  }

  private static void assertMustWait(Outcome outcome) {
    assertThat(outcome)
        .isInstanceOfSatisfying(
            Failure.class, failure -> assertThat(failure.code()).isEqualTo(ErrorCode.OVERLOADED));
  }

  private void restart() throws IOException {
    byte[] checkpoint = Graphs.bytes(graph.checkpoint(true));
    graph.close();
    graph = Graphs.load(checkpoint, GraphOptions.DEFAULT);
  }

  private Outcome apply(String subject, Commit commit) {
    return apply(Envelope.withSubject(CommitCodec.encode(commit), subject));
  }

  private Outcome apply(byte[] commit) {
    var stamp = new Stamp(FeatureLevel.FOUR, now, now, LIMIT_BYTES);
    return graph.apply(stamp, List.of(commit), () -> {}).outcomes().getFirst();
  }

  private static Commit named(String writer, long seq) {
    return Commit.of().withRetryKey(new RetryKey(writer, seq));
  }

  private static Commit cypher(String text) {
    return Commit.of(new Change.Cypher(new Member(text)));
  }
}
