package dev.abreast.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Changes of leader while some voter is far behind in applying its log. */
class BusyVoterTest extends PlayedVotersTestBase {
  private Played first;
  private Played second;

  @BeforeEach
  void playTwoOthers() throws Exception {
    first = play(2);
    second = others.getLast();
  }

  @Test
  void aBusyFollowerForgetsALostLeaderAndFollowsTheNext() throws Exception {
    startInANewCluster();
    await(() -> first.isFollowed(1) && first.address.equals(node.leader()));
    machine.mayGoOn = new CompletableFuture<>();
    assertThat(first.appends(1, LogPosition.NONE, 1, List.of(Entry.of(1, 8)))).isTrue();
    assertThat(first.appends(1, new LogPosition(1, 1), 1, List.of())).isTrue();

    await(() -> node.leader() == null);
    await(() -> second.isFollowed(2) && second.address.equals(node.leader()));

    assertThat(machine.applied).hasValue(0);
  }

  @Test
  void aVoterThatHasResignedInVainTakesOverFromALeaderThatIsStillApplying() throws Exception {
    startAsLeader();
    long next = node.stats().term() + 1;
    node.resign();
    await(() -> node.leader() == null);
    // Nobody takes over, so it falls silent and abstains.
    await(() -> node.isSilentIn(next - 1));
    others.forEach(played -> played.obeys = _ -> false);
    LogPosition end = new LogPosition(next - 1, node.stats().lastIndex());
    first.term = next;
    first.position = new LogPosition(next, end.index() + 1);
    await(() -> first.appends(next, end, 0, List.of(Entry.of(next, 8))));

    Predicate<Asked> stands =
        asked ->
            asked.request() instanceof RequestVoteRequest vote
                && !vote.getPreVote()
                && vote.getTerm() > next;
    AppendEntriesRequest heartbeat =
        first.appending(next, first.position, first.position.index(), List.of());
    await(() -> {
      first.send(first.transport, heartbeat).join();
      return second.requests.stream().anyMatch(stands);
    });
  }
}
