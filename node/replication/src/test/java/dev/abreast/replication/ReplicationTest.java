package dev.abreast.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Guard;
import dev.abreast.model.Outcome;
import dev.abreast.model.VertexId;
import dev.abreast.replication.feed.Role;
import dev.abreast.replication.peer.Address;
import dev.abreast.replication.raft.Ports;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Commits, reads and requests through whole nodes. */
class ReplicationTest extends NodesTestBase {
  @Test
  void everyNodeTakesCommitsInOrderAndReadsThemBack() throws Exception {
    startVoters(3);
    start(Ports.free());
    start(Ports.free());
    awaitReady();
    long revision = 0;
    for (Replication node : nodes.values()) {
      for (Outcome outcome : commit(node, 500, 10)) {
        assertThat(((Committed) outcome).revision()).isEqualTo(++revision);
      }
      for (Replication other : nodes.values()) {
        assertThat(other.confirm(60_000).get()).isEqualTo(revision);
      }
    }
    awaitSameHistory();
    Replication replica = List.copyOf(nodes.values()).getLast();
    Commit refused =
        new Commit(List.of(new Guard.Exists(new VertexId("None", 1), Map.of())), List.of());
    assertThat(send(replica, refused).get())
        .isInstanceOfSatisfying(
            Failure.class, failure -> assertThat(failure.code()).isEqualTo(ErrorCode.GUARD_FAILED));
    await(() -> replica.summary().nodes() == 5 && replica.hints().size() == 4);
  }

  @Test
  void commitsGoOnAfterTheLeaderStops() throws Exception {
    startVoters(3);
    Replication replica = start(Ports.free());
    awaitReady();
    stop(voters.stream().filter(v -> nodes.get(v).status().role() == Role.LEADER).findAny().get());
    await(() -> commit(replica, 1, 10).getFirst() instanceof Committed);
    awaitSameHistory();
  }

  @Test
  void anyNodePassesAChangeOfVotersOnToTheLeader() throws Exception {
    startVoters(3);
    Replication replica = start(Ports.free());
    awaitReady();
    await(() -> replica.summary().voters().size() == 3);
    List<Address> followers =
        voters.stream().filter(v -> nodes.get(v).status().role() == Role.FOLLOWER).toList();

    assertThatThrownBy(nodes.get(followers.getFirst()).addVoter(Ports.free())::join)
        .hasMessageContaining("must be running");
    await(() -> replica.removeVoter(followers.getLast()).handle((_, e) -> e == null).join());

    await(() -> nodes.get(followers.getFirst()).voters().size() == 2);
  }

  @Test
  void aNodeWithNoLeaderRefusesClearly() throws Exception {
    voters.add(Ports.free());
    Replication replica = start(Ports.free());
    CompletableFuture<Long> read = replica.confirm(60_000);
    assertThat(commit(replica, 1, 10).getFirst())
        .isInstanceOfSatisfying(
            Failure.class, failure -> assertThat(failure.code()).isEqualTo(ErrorCode.UNAVAILABLE));
    assertThatThrownBy(read::get).hasMessageContaining("no leader");
    assertThat(replica.waitingFor()).contains(voters.getFirst().toString());
  }
}
