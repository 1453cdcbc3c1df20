package dev.abreast.replication.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SlowLinkHandoverTest extends PlayedVotersTestBase {
  @Test
  void aLeaderThatIsHeardLateHandsOverToAFollowerWithABetterLink() throws Exception {
    play(2);
    startAsLeader();
    others.forEach(played -> played.obeys = request -> !isPing(request));

    await(() -> others.stream().anyMatch(SlowLinkHandoverTest::isToldToStand));
  }

  /** These followers never take over, and would keep it in the lead by answering its heartbeats. */
  @Test
  void aLeaderThatCannotHandOverFallsSilent() throws Exception {
    Played rival = play(2);
    startAsLeader();
    long term = node.stats().term();
    others.forEach(played -> played.obeys = request -> !isPing(request));

    await(() -> others.stream().anyMatch(SlowLinkHandoverTest::isToldToStand));

    rival.await(request -> isVote(request, true));
    await(() -> node.stats().term() > term);
  }

  @Test
  void aFollowerTimesItsShareOfTheLoadToAMajorityWithoutTheLeader() throws Exception {
    Played leader = play(2);
    Played other = others.getLast();
    startInANewCluster();

    CompletableFuture<Object> answer =
        leader.send(leader.transport, new RaftMessages.Probe(600_000));
    for (int bytes : new int[] {0, 300_000}) {
      Asked asked = other.await(RaftMessages.Padding.class::isInstance);
      assertThat(asked.request()).isEqualTo(new RaftMessages.Padding(bytes));
      assertThat(answer).isNotDone();
      asked.reply().accept(RaftMessages.Done.DONE);
    }

    assertThat(answer.join()).isInstanceOf(RaftMessages.Probed.class);
    assertThat(leader.requests).noneMatch(asked -> asked.request() instanceof RaftMessages.Padding);
  }

  @Test
  void theLeaderOfTwoVotersKeepsItsLinkForEntriesInUse() throws Exception {
    Played follower = play(1);
    startAsLeader();

    await(() -> follower.requests.stream().filter(asked -> isPing(asked.request())).count() > 3);
  }

  /** Serves what has come: pings late, and probes as a voter on a fast link. */
  private static boolean isToldToStand(Played follower) {
    Asked asked = follower.requests.poll();
    Object request = asked == null ? null : asked.request();
    if (isPing(request)) {
      CompletableFuture.delayedExecutor(500, MILLISECONDS).execute(asked::agree);
    } else if (request instanceof RaftMessages.Probe) {
      asked.reply().accept(new RaftMessages.Probed(1));
    }
    return request instanceof TimeoutNowRequest;
  }

  private static boolean isPing(Object request) {
    return request instanceof AppendEntriesRequest ping
        && ping.getPeerId().isEmpty()
        && ping.getPrevLogIndex() == 0;
  }
}
