package dev.abreast.replication.voter;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.graph.CommitCodec;
import dev.abreast.graph.decide.Sequencer;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import dev.abreast.replication.raft.CommitRoom;
import dev.abreast.replication.raft.RaftNode;
import dev.abreast.replication.voter.Voters.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VoterTest extends VotersTestBase {
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void commitsSurviveARestartOfAllUnderOneClusterId(int count) throws IOException {
    voters.start(count);
    String clusterId = voters.leader().clusterId();
    assertThat(voters.commit(20, 10)).isEqualTo(20);

    voters.stopAll();
    voters.startAll();

    assertThat(voters.commit(1, 10)).isEqualTo(21);
    voters.awaitAll(21);
    assertThat(voters.all())
        .extracting(Node::clusterId)
        .containsOnly(clusterId)
        .doesNotContainNull();
  }

  @Test
  void pipelinedCommitsShareEntriesAndKeepTheirOrder() throws IOException {
    voters.start(3);
    Voter leader = voters.leader().voter;

    List<CompletableFuture<Outcome>> outcomes =
        Stream.generate(() -> Voters.submit(leader, voters.nextCommit(10))).limit(20_000).toList();

    assertThat(outcomes.stream().map(outcome -> ((Committed) outcome.join()).revision()).toList())
        .isEqualTo(LongStream.rangeClosed(1, 20_000).boxed().toList());
    assertThat(leader.stats().raft().lastIndex()).isLessThan(10_000);
    assertThat(leader.confirm().join()).isEqualTo(20_000);
  }

  @Test
  void theDeepestStatementNeedsNoStackOfWhoeverSubmitsIt() throws IOException {
    voters.start(3);
    Voter leader = voters.leader().voter;
    List<byte[]> commits =
        Stream.of(LogStackTest.SCENE, LogStackTest.DEEPEST)
            .map(text -> CommitCodec.encode(Commit.of(new Change.Cypher(new Member(text)))))
            .toList();
    var outcomes = new CompletableFuture<List<Outcome>>();

    Thread.ofPlatform()
        .stackSize(160 << 10)
        .start(() -> leader.submit(commits, outcomes::complete));

    assertThat(outcomes.orTimeout(1, MINUTES).join()).hasOnlyElementsOfType(Committed.class);
    voters.awaitAll(2);
  }

  @Test
  void aFollowerRefusesCommitsAndReads() throws IOException {
    voters.start(3);
    Voter follower = voters.followers().getFirst().voter;

    assertThat(Voters.submit(follower, voters.nextCommit(1)).join()).isEqualTo(RaftNode.NOT_LEADER);
    assertThatThrownBy(follower.confirm()::join).hasMessageContaining("not the leader");
  }

  @Test
  void aLeaderWithoutAMajorityNeitherAcknowledgesNorConfirms() throws IOException {
    voters.start(3);
    Voter leader = voters.leader().voter;
    for (Node follower : voters.followers()) {
      follower.stop();
    }

    CompletableFuture<Long> read = leader.confirm();
    assertThat(Voters.submit(leader, voters.nextCommit(1)).join()).isInstanceOf(Failure.class);
    assertThatThrownBy(read::join).hasCauseInstanceOf(AbreastException.class);
  }

  @Test
  void aFloodIsRefusedAndEveryCommitIsAnswered() throws IOException {
    voters.start(1);
    Voter leader = voters.leader().voter;
    List<byte[]> batch = Collections.nCopies(10_000, CommitCodec.encode(Commit.of()));
    AtomicLong accepted = new AtomicLong();
    AtomicLong refused = new AtomicLong();
    long sent = 0;

    for (; refused.get() == 0; sent += batch.size()) {
      leader.submit(
          batch,
          all -> (all.getFirst() instanceof Committed ? accepted : refused).addAndGet(all.size()));
      assertThat(leader.stats().queuedCommits()).isLessThan(Sequencer.MOST_WAITING + batch.size());
    }

    long total = sent;
    voters.await("every answer", () -> accepted.get() + refused.get() == total);
    assertThat(leader.stats().overloadedCommits()).isEqualTo(refused.get());
    assertThat(voters.commit(1, 1)).isEqualTo(accepted.get() + 1);
  }

  @Test
  void aSmallLeaderLogsLargeCommitsInTurnAndRefusesThoseThatDoNotFit() throws IOException {
    voters.room = new CommitRoom(256 << 20);
    voters.start(1);
    Node leader = voters.leader();
    long before = voters.commit(1, 1);
    leader.holdApplying();
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();

    for (int i = 0; i < 10; i++) {
      outcomes.add(Voters.submit(leader.voter, voters.nextCommit(8 << 20)));
    }

    // One is in the log, and the seventh in the queue fills its 52 MiB.
    assertThat(leader.voter.stats().queuedCommits()).isEqualTo(7);
    leader.resumeApplying();
    for (int i = 0; i < 8; i++) {
      assertThat(((Committed) outcomes.get(i).join()).revision()).isEqualTo(before + 1 + i);
    }
    assertThat(outcomes.subList(8, 10))
        .allMatch(outcome -> ((Failure) outcome.join()).code() == ErrorCode.OVERLOADED);
    assertThat(voters.commit(1, 1)).isEqualTo(before + 9);
  }

  @Test
  void aVoterThatCannotWriteAcknowledgesNothingAndStops() throws IOException {
    voters.start(1);
    Node only = voters.leader();
    voters.commit(1, 10);
    // The files that are open still work, but the log can't make its next one.
    Files.move(only.path.resolve("raft"), only.path.resolve("away"));

    long acknowledged = 1;
    while (Voters.submit(only.voter, voters.nextCommit(1 << 20)).join()
        instanceof Committed committed) {
      acknowledged = committed.revision();
    }

    voters.await("the voter to stop", () -> only.fatal != null);
    assertThat(only.fatal).hasMessageContaining("Cannot write the log");
    only.stop();
    Files.move(only.path.resolve("away"), only.path.resolve("raft"));
    only.start();
    assertThat(voters.commit(1, 10)).isEqualTo(acknowledged + 1);
  }

  @Test
  void aRetryAfterTheLeadersDeathGetsTheFirstOutcome() throws IOException {
    voters.start(3);
    Commit commit = voters.nextCommit(10);
    Committed first = voters.commit(commit);

    voters.leader().stop();

    assertThat(voters.commit(commit)).isEqualTo(first);
    assertThat(voters.commit(1, 10)).isEqualTo(2);
  }

  /** The longer backlog is more than JRaft's queue for the apply thread holds. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5_000})
  void commitsGoOnWhenOnlyAVoterThatIsStillApplyingItsLogCanBeElected(int backlog)
      throws IOException {
    voters.start(3);
    Node old = voters.leader();
    Node replaying = voters.followers().getFirst();
    Node other = voters.followers().getLast();
    replaying.holdApplying();
    voters.commit(backlog, 10);
    other.stop();
    long revision = voters.commit(1, 10);
    old.stop();
    old.wipe();

    voters.startAll();

    assertThat(voters.commit(1, 10)).isEqualTo(revision + 1);
    replaying.resumeApplying();
    voters.awaitAll(revision + 1);
  }

  @Test
  void aHandOverLeavesNoOutcomeUnknown() throws IOException {
    voters.start(3);
    Node old = voters.leader();
    List<CompletableFuture<Outcome>> outcomes =
        Stream.generate(() -> Voters.submit(old.voter, voters.nextCommit(10)))
            .limit(2_000)
            .toList();

    old.voter.handOver().join();

    assertThat(voters.leader()).isNotEqualTo(old);
    List<Outcome> taken =
        outcomes.stream()
            .map(CompletableFuture::join)
            .filter(each -> !each.equals(RaftNode.NOT_LEADER))
            .toList();
    assertThat(taken).hasOnlyElementsOfType(Committed.class);
    assertThat(voters.commit(1, 10)).isEqualTo(taken.size() + 1L);
  }

  @Test
  void aLeaderWhoseClockJumpsStampsTheOthersTime() throws IOException {
    voters.start(3);
    voters.commit(1, 1);

    voters.leader().clockOffsetMillis = Duration.ofDays(1).toMillis();

    assertThat(voters.commit(voters.nextCommit(1)).timeMillis())
        .isLessThan(System.currentTimeMillis() + Duration.ofHours(1).toMillis());
  }

  @Test
  void votersThatRestartInTurnHandOnTheAgreedTime() throws IOException {
    voters.start(5);
    voters.awaitAll(voters.commit(1, 1));
    Node right = voters.leader();
    List<Node> others = voters.followers();
    for (Node down : others.subList(2, 4)) {
      down.stop();
    }

    for (Node node : List.of(others.get(0), others.get(1), right)) {
      node.stop();
      node.clockOffsetMillis = node.equals(right) ? 0 : Duration.ofDays(1).toMillis();
      node.start().awaitRevision(voters.commit(1, 1));
    }

    assertThat(voters.commit(voters.nextCommit(1)).timeMillis())
        .isLessThan(System.currentTimeMillis() + Duration.ofHours(1).toMillis());
  }

  @Test
  void revisionTimeDoesNotJumpWithAllTheVotersClocks() throws IOException {
    voters.start(3);
    voters.all().forEach(node -> node.clockOffsetMillis = Duration.ofDays(1).toMillis());
    voters.commit(10, 1);

    assertThat(voters.commit(voters.nextCommit(1)).timeMillis())
        .isLessThan(System.currentTimeMillis() + Duration.ofHours(1).toMillis());
  }

  @Test
  void theLogStaysShortAndAVoterLeftBehindGetsACheckpoint() throws IOException {
    voters.checkpointLogBytes = 1 << 20;
    voters.start(3);
    Commit early = voters.nextCommit(10);
    Committed first = voters.commit(early);
    Node behind = voters.followers().getFirst();
    behind.stop();
    Voter leader = voters.leader().voter;

    long revision = 0;
    while (revision < 600 || leader.stats().raft().checkpoints() < 3) {
      revision = voters.commit(1, 100_000);
    }
    long written = revision * 100_000;
    voters.await(
        "the log to shrink",
        () ->
            voters.commit(1, 20_000) > 0
                && leader.stats().raft().logBytes() < written - (16 << 20));
    behind.start().awaitRevision(revision);

    assertThat(behind.graph.oldestRevision()).isGreaterThan(1);
    revision = voters.commit(1, 10);
    voters.stopAll();
    voters.startAll();
    voters.awaitAll(revision);
    assertThat(voters.commit(early)).isEqualTo(first);
  }

  @Test
  void aLeaderThatRenewsItsCheckpointOffersNoOlderOne() throws IOException {
    voters.checkpointLogBytes = 200_000;
    voters.start(3);
    Node leader = voters.leader();
    Node emptied = voters.followers().getFirst();
    while (leader.voter.stats().raft().checkpoints() < 3) {
      voters.commit(1, 20_000);
    }
    long revision = voters.commit(3, 10);
    emptied.stop();
    emptied.wipe();

    voters.leader().voter.renewCheckpoint();
    emptied.start().awaitRevision(revision);

    assertThat(emptied.firstRevision).isEqualTo(revision);
  }
}
