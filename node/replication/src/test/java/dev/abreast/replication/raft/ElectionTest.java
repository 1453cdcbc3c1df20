package dev.abreast.replication.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When a voter stands, and when it leaves a leader alone. */
class ElectionTest extends PlayedVotersTestBase {
  /** Three flushes of a slow disk, and more than twice the time that a first candidacy gets. */
  private static final long SLOW_VOTE_MILLIS = 1_350;

  private Played first;
  private Played second;

  @BeforeEach
  void startAmongTwoOthers() throws IOException {
    first = play(2);
    second = others.getLast();
    startInANewCluster();
  }

  @Test
  void aCandidateWinsThoughEveryVoteTakesLongerThanTheElectionTimeout() throws Exception {
    for (int votes = 0; ; ) {
      Asked asked = first.await(_ -> true);
      if (asked.request() instanceof AppendEntriesRequest) {
        return;
      } else if (isPreVote(asked.request())) {
        asked.agree();
      } else {
        assertThat(++votes).as("candidacies").isLessThan(10);
        CompletableFuture.delayedExecutor(SLOW_VOTE_MILLIS, MILLISECONDS).execute(asked::agree);
      }
    }
  }

  @Test
  void aPreVoteThatArrivesAfterALeaderHasSpokenStartsNoElection() throws Exception {
    Asked preVote = first.await(ElectionTest::isPreVote);
    assertThat(second.isFollowed(1)).isTrue();

    preVote.agree();

    leadForAWhile(second, second.transport);
  }

  @Test
  void aLeaderThatHasAMajorityBacksNoFollowerThatMissedItsHeartbeats() throws Exception {
    for (int heartbeats = 0; heartbeats < 40; ) {
      Asked asked = first.await(_ -> true);
      if (asked.request() instanceof AppendEntriesRequest append) {
        asked.agree();
        heartbeats++;
        boolean backed =
            second.winsPreVote(append.getTerm() + 1, new LogPosition(append.getTerm(), 100));
        assertThat(backed && self.equals(node.leader())).isFalse();
      } else {
        asked.agree();
      }
    }
  }

  /** The end of a link that was given up in a partition arrives long after that has healed. */
  @Test
  void onlyTheClosingOfTheLeadersNewestLinkIsReportedAsItsEnd() throws Exception {
    first.await(ElectionTest::isPreVote);
    try (Transport newest = first.newLinks()) {
      try (Transport stale = first.newLinks()) {
        assertThat(first.isFollowed(1, stale)).isTrue();
        assertThat(first.isFollowed(1, newest)).isTrue();
      }
      leadForAWhile(first, newest);
      assertThat(second.requests)
          .noneMatch(asked -> asked.request() instanceof RaftMessages.LeaderLost);
      assertThat(first.isFollowed(1, newest)).isTrue();
    }

    second.await(RaftMessages.LeaderLost.class::isInstance);
  }

  @Test
  void aFollowerKeepsItsLinksToTheOtherFollowerAndToTheLeaderOpen() {
    await(() -> first.isFollowed(1) && second.keepAlives.get() >= 4);

    assertThat(first.keepAlives).hasPositiveValue();
  }

  private static void leadForAWhile(Played leader, Transport links) throws InterruptedException {
    for (int heartbeat = 0; heartbeat < 20; heartbeat++) {
      Thread.sleep(20);
      assertThat(leader.isFollowed(1, links)).isTrue();
    }
  }

  private static boolean isPreVote(Object request) {
    return isVote(request, true);
  }
}
