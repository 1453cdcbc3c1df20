package dev.abreast.replication.raft;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A voter that has applied five entries of term 2 hears from other leaders. */
class AppliedStateTest extends PlayedVotersTestBase {
  private Played other;

  @BeforeEach
  void applyFiveEntries() throws IOException {
    Played leader = play(2);
    other = others.getLast();
    startInANewCluster();
    leader.appends(2, LogPosition.NONE, 5, Collections.nCopies(5, Entry.of(2, 1)));
    await(() -> node.stats().appliedIndex() == 5);
  }

  @ParameterizedTest
  @CsvSource({"3, 2", "3, 5", "1, 5", "3, 9"})
  void aLeaderWithAnotherHistoryIsNotAcknowledged(long term, int entries) throws Exception {
    var answer =
        other.send(
            other.transport,
            other.appending(
                3, LogPosition.NONE, 0, Collections.nCopies(entries, Entry.of(term, 1))));

    assertThat(machine.failures.poll(TIMEOUT_SECONDS, SECONDS))
        .isInstanceOf(DivergedException.class)
        .hasMessageContaining("entry 5 of term 2");
    assertThat(answer).isNotDone();
  }

  @Test
  void whatItAppliedBeforeARestartCountsToo() throws Exception {
    node.close();
    others.forEach(played -> played.position = new LogPosition(3, 9));
    startAndAwaitAdmission();

    var _ =
        other.send(
            other.transport,
            other.appending(3, LogPosition.NONE, 0, Collections.nCopies(9, Entry.of(3, 1))));

    assertThat(machine.failures.poll(TIMEOUT_SECONDS, SECONDS))
        .isInstanceOf(DivergedException.class);
  }

  @Test
  void aDeposedLeaderIsOnlyRefused() {
    assertThat(other.appends(1, LogPosition.NONE, 0, Collections.nCopies(5, Entry.of(1, 1))))
        .isFalse();
  }

  @Test
  void aNewLeaderMaySendTheAppliedEntriesAgain() {
    Entry old = Entry.of(2, 1);
    assertThat(other.appends(3, new LogPosition(2, 3), 5, List.of(old, old, Entry.of(3, 1))))
        .isTrue();
  }
}
