package dev.abreast.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SlowEntryWatchTest extends PlayedVotersTestBase {
  @Test
  void whileAnEntryIsSlowTheProofThatItWasNeverAppliedWouldOutlastTheMachine() throws Exception {
    Played leader = play(2);
    startInANewCluster();
    assertThat(leader.appends(1, LogPosition.NONE, 1, List.of(Entry.of(1, 10)))).isTrue();
    await(() -> markAfterAReboot() == AppliedMark.UNKNOWN);
    await(() -> machine.applied.get() == 1);

    machine.mayGoOn = new CompletableFuture<>();
    assertThat(leader.appends(1, new LogPosition(1, 1), 2, List.of(Entry.of(1, 10)))).isTrue();

    await(() -> markAfterAReboot() == 1);
  }

  private long markAfterAReboot() {
    try {
      return new AppliedMark(RaftDisk.filesOf(folder), "another boot").index();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
