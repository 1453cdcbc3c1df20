package dev.abreast.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import dev.abreast.model.Failure;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** One test for each way in which {@link JraftOverrides} gets round JRaft. */
class JraftOverridesTest extends PlayedVotersTestBase {
  private Played first;
  private Played second;

  @BeforeEach
  void playTwoVoters() throws IOException {
    first = play(2);
    second = others.getLast();
  }

  /** Nobody grants a pre-vote here, so JRaft alone would never ask for a vote. */
  @Test
  void aFollowerStandsWithoutAPreVoteWhenAMajorityHasLostTheLeader() throws Exception {
    startInANewCluster();
    assertThat(first.appends(1, LogPosition.NONE, 0, List.of(Entry.of(1, 1)))).isTrue();

    await(() -> {
      try (Transport links = first.newLinks()) {
        first.isFollowed(1, links);
        second.transport.tell(
            self, Transport.Channel.CONTROL, new RaftMessages.LeaderLost(1, LogPosition.NONE));
      }
      return second.requests.stream().anyMatch(asked -> isVote(asked.request(), false));
    });
  }

  @Test
  void aCommitIsAnnouncedWithoutWaitingForAHeartbeat() throws Exception {
    startAsLeader();

    // The first entry names the voters, and the second the cluster.
    // Only a follower that has made the majority is sure to have its link open by then.
    await(() -> others.stream().anyMatch(it -> hasNotice(it, committed -> committed == 2)));
  }

  @Test
  void aCommitIsAnnouncedWhileTheLeaderAppliesAnEarlierOne() throws Exception {
    Proposal unheard =
        new Proposal() {
          @Override
          public void onCommitted() {}

          @Override
          public void onFailed(Failure failure) {}
        };
    startAsLeader();
    // A follower that has had an entry has its link open.
    await(() ->
        others.stream()
            .allMatch(it -> appendsTo(it).anyMatch(append -> append.getEntriesCount() > 0)));
    machine.mayGoOn = new CompletableFuture<>();

    for (int count = 1; count <= 2; count++) {
      long index = 2L + count;
      await(() -> node.propose(ByteBuffer.wrap(new byte[] {1}), unheard));
      await(() -> others.stream().allMatch(it -> hasNotice(it, committed -> committed >= index)));
    }

    assertThat(machine.applied).hasValue(0);
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aFollowerThatIsBusyApplyingGoesOnAnswering() throws Exception {
    int count = 5_000;
    startInANewCluster();
    machine.mayGoOn = new CompletableFuture<>();
    LogPosition end = new LogPosition(1, count);
    assertThat(first.appends(1, LogPosition.NONE, 0, Collections.nCopies(count, Entry.of(1, 1))))
        .isTrue();

    for (int committed = 1; committed <= count; committed++) {
      assertThat(first.appends(1, end, committed, List.of())).isTrue();
    }

    // Its queue has room left for the news of a change of leader.
    assertThat(second.winsVote(2, end)).isTrue();
    assertThat(second.isFollowed(2)).isTrue();
    machine.mayGoOn.complete(null);
    await(() -> second.appends(2, end, count, List.of()) && machine.applied.get() == count);
  }

  @Test
  void aVoterThatTheLogDoesNotNameYetGetsAPreVote() throws Exception {
    startInANewCluster();
    first.appends(1, LogPosition.NONE, 0, List.of(Entry.of(1, 1), Entry.of(1, 1)));
    Played newcomer = new Played();
    others.add(newcomer);

    await(() -> newcomer.winsPreVote(2, new LogPosition(1, 2)));

    assertThat(newcomer.winsPreVote(2, new LogPosition(1, 1))).isFalse();
  }

  @Test
  void aFollowerTakesALogThatIsLargerThanItsMemoryBeforeAnyCommits() throws Exception {
    int count = 28;
    startInANewCluster();
    List<Entry> large = List.of(Entry.of(1, 4 << 20));

    for (int index = 0; index < count; index++) {
      LogPosition previous = index == 0 ? LogPosition.NONE : new LogPosition(1, index);
      assertThat(first.appends(1, previous, 0, large)).as("entry %d", index + 1).isTrue();
    }

    assertThat(first.appends(1, new LogPosition(1, count), count, List.of())).isTrue();
    await(() -> machine.applied.get() == count);
  }

  private static boolean hasNotice(Played follower, LongPredicate ofIndex) {
    return appendsTo(follower)
        .anyMatch(
            notice -> notice.getPeerId().isEmpty() && ofIndex.test(notice.getCommittedIndex()));
  }

  private static Stream<AppendEntriesRequest> appendsTo(Played follower) {
    return follower.requests.stream()
        .map(Asked::request)
        .filter(AppendEntriesRequest.class::isInstance)
        .map(AppendEntriesRequest.class::cast);
  }
}
