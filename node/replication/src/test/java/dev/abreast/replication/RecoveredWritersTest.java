package dev.abreast.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.ClusterIds;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Outcome;
import dev.abreast.model.RetryKey;
import dev.abreast.replication.peer.Address;
import dev.abreast.replication.raft.Ports;
import dev.abreast.replication.storage.DataFolder;
import dev.abreast.replication.voter.Recovery;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A commit is sent again after a recovery. */
class RecoveredWritersTest extends NodesTestBase {
  private final Address replica = Ports.free();
  private Outcome first;

  @BeforeEach
  void commitAndStop() throws Exception {
    Replication voter = startVoters(1);
    start(replica);
    awaitReady();
    first = pay(voter, "payments", 1);
    awaitSameHistory();
    stop(replica);
    stop(voters.getFirst());
  }

  @Test
  void aVotersFolderWinsATieAndGivesTheFirstOutcome() throws Exception {
    assertThat(pay(recoverOnLast(replica, voters.getFirst()), "payments", 1)).isEqualTo(first);
  }

  @Test
  void aReplicasFolderRefusesItAndTakesNewCommits() throws Exception {
    Replication node = recoverOnLast(replica);

    assertThat(pay(node, "payments", 1))
        .isInstanceOfSatisfying(
            Failure.class,
            refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.OUTCOME_FORGOTTEN));
    assertThat(pay(node, "payments", 2)).isInstanceOf(Committed.class);
    assertThat(pay(node, "refunds", 1)).isInstanceOf(Committed.class);
  }

  @Test
  void theRecoveredClusterKnowsWhichOneItReplaces() throws Exception {
    String former = DataFolder.readClusterId(data(replica));

    String recovered = recoverOnLast(replica).clusterId();

    assertThat(ClusterIds.replaces(recovered, former)).isTrue();
    assertThat(ClusterIds.replaces(former, recovered)).isFalse();
  }

  private static Outcome pay(Replication node, String writer, long seq) {
    return send(node, Commit.of().withRetryKey(new RetryKey(writer, seq))).join();
  }

  private Replication recoverOnLast(Address... left) throws Exception {
    Address last = left[left.length - 1];
    try (Recovery recovery = new Recovery(false, false)) {
      var choice = recovery.choose(recovery.survey(Stream.of(left).map(this::data).toList()), null);
      assertThat(recovery.homeOf(choice).path()).isEqualTo(data(last));
      recovery.found(choice);
    }
    Replication node = start(last, List.of(last));
    awaitReady();
    return node;
  }
}
