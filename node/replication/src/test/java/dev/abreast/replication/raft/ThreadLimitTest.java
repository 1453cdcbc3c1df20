package dev.abreast.replication.raft;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcUtils;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The system allows no more threads for a moment. */
class ThreadLimitTest extends PlayedVotersTestBase {
  /** The next thread that a thread with this value makes fails, as at the limit. */
  private static final InheritableThreadLocal<Boolean> AT_THE_LIMIT =
      new InheritableThreadLocal<>() {
        @Override
        protected Boolean childValue(Boolean parent) {
          remove();
          throw new OutOfMemoryError("unable to create native thread");
        }
      };

  @Test
  void aFatalFaultIsStillReported() throws Exception {
    Played leader = play(2);
    RuntimeException fault = new IllegalStateException("the entry can't be applied");
    machine.mayGoOn =
        new CompletableFuture<>() {
          @Override
          public Void join() {
            AT_THE_LIMIT.set(true);
            throw fault;
          }
        };
    startInANewCluster();

    var _ =
        leader.send(
            leader.transport, leader.appending(1, LogPosition.NONE, 1, List.of(Entry.of(1, 10))));

    assertThat(machine.failures.poll(TIMEOUT_SECONDS, SECONDS)).isSameAs(fault);
  }

  /** Each heartbeat sets the timer of the next, so a lost one would be the last. */
  @Test
  void aLeadersHeartbeatStillRuns() throws Exception {
    play(2);
    startInANewCluster();
    var beat = new CompletableFuture<Boolean>();

    AT_THE_LIMIT.set(true);
    try {
      assertThatNoException().isThrownBy(() -> RpcUtils.runInThread(() -> beat.complete(true)));
    } finally {
      AT_THE_LIMIT.remove();
    }

    assertThat(beat.get(TIMEOUT_SECONDS, SECONDS)).isTrue();
  }

  @Test
  void aDownloadEndsSoThatTheLeaderOffersItsCheckpointAgain() throws Exception {
    Played leader = play(2);
    startInANewCluster();
    var label = SnapshotMeta.newBuilder().setLastIncludedTerm(1).setLastIncludedIndex(5).build();
    var offer = new CheckpointDownload.Offer(leader.address, 1, 1, "id", label, 1);
    CheckpointDownload download = new CheckpointDownload(offer, null, leader.transport, null);

    AT_THE_LIMIT.set(true);
    assertThatNoException().isThrownBy(download::start);
    download.join();

    assertThat(download.getRaftError()).isEqualTo(RaftError.EAGAIN);
  }
}
