package dev.abreast.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.ByteString;
import dev.abreast.replication.peer.OutdatedPeer;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdmissionTest extends PlayedVotersTestBase {
  @Test
  void aBarrierNamesItsAsker() throws Exception {
    Played asker = play(2);

    startAsLeader();
    ByteString expected = ByteString.copyFrom(ControlEntry.barrierFor(asker.address));

    assertThat(asker.send(asker.transport, RaftMessages.Ask.BARRIER).join())
        .isInstanceOf(LogPosition.class);

    await(() ->
        asker.requests.stream()
            .anyMatch(asked ->
                asked.request() instanceof AppendEntriesRequest append
                    && append.getData().endsWith(expected)));
  }

  /** It may have led that term, or voted for its leader. */
  @Test
  void itDoesNotVoteInTheTermThatItLearns() throws Exception {
    Played candidate = play(2);
    others.getLast().term = 2;
    startAndAwaitAdmission();

    assertThat(candidate.winsVote(2, candidate.position)).isFalse();
    assertThat(candidate.winsVote(3, candidate.position)).isTrue();
  }

  /** Of five voters, the one not heard may be the only one that knows of a newer leader. */
  @Test
  void threeAnswersOfFourLetNoDeposedLeaderUseIt() throws Exception {
    Played deposed = play(4);
    Played newer = others.getLast();
    newer.term = 2;
    newer.up = false;
    start();

    deposed.awaitRounds(4);
    assertThat(deposed.isFollowed(1)).isFalse();
    assertThat(node.waitingFor()).contains(newer.address + " (down)");

    newer.up = true;
    awaitAdmission();
    assertThat(deposed.isFollowed(1)).isFalse();
    assertThat(newer.isFollowed(2)).isTrue();
  }

  /** The voter that was absent may be the next leader, and the only one to send it the graph. */
  @Test
  void anInheritedExclusionEndsThoughTheDiskIsStillEmpty() throws Exception {
    Played partner = play(2);
    Played absent = others.getLast();
    absent.up = false;
    partner.absence = new Absence(absent.address, Absence.Stage.VOUCHING, 0);
    startAndAwaitAdmission();
    assertThat(absent.isFollowed(2)).isFalse();

    absent.up = true;
    partner.absence = null;

    await(() -> absent.isFollowed(2));
  }

  @Test
  void aVoterThatRestartsBetweenRoundsIsNotHeard() throws Exception {
    Played restarting = play(2);
    restarting.nonce = new AtomicLong()::incrementAndGet;
    start();

    restarting.awaitRounds(5);

    assertThat(restarting.winsVote(5, restarting.position)).isFalse();
    assertThat(restarting.isFollowed(5)).isFalse();
  }

  @Test
  void itBacksNobodyBelowTheFloorAndDoesNotStand() throws Exception {
    Played behind = play(2);
    behind.position = new LogPosition(1, 3);
    startAndAwaitAdmission();

    behind.awaitRounds(15);

    assertThat(behind.requests).isEmpty();
    assertThat(behind.winsVote(2, behind.position)).isFalse();
    assertThat(others.getLast().winsVote(2, new LogPosition(1, 5))).isTrue();
  }

  /** Otherwise nobody could ever be elected. */
  @Test
  void theFloorComesDownWhenItsHolderLosesIt() throws Exception {
    Played holder = play(2);
    holder.position = new LogPosition(1, 9);
    startAndAwaitAdmission();
    assertThat(holder.winsVote(2, new LogPosition(1, 5))).isFalse();

    holder.nonce = () -> 2;
    holder.position = new LogPosition(1, 5);
    holder.awaitRounds(4);

    assertThat(holder.winsVote(2, new LogPosition(1, 5))).isTrue();
  }

  /** That round's answers may be older than the barrier. */
  @Test
  void aRoundThatABarrierOvertakesDoesNotLowerTheFloor() throws Exception {
    Played leader = play(2);
    var leadersRounds = new AtomicLong();
    leader.nonce =
        () -> {
          leader.barrier = leadersRounds.incrementAndGet() < 2 ? null : new LogPosition(3, 8);
          return 1;
        };
    Played slow = others.getLast();
    var slowRounds = new AtomicLong();
    slow.nonce =
        () -> {
          slow.up = slowRounds.incrementAndGet() <= 2;
          while (slowRounds.get() == 2 && !node.waitingFor().startsWith("catching up")) {
            LockSupport.parkNanos(1_000_000);
          }
          return 1;
        };
    start();

    slow.awaitRounds(4);

    assertThat(slow.winsVote(4, new LogPosition(3, 7))).isFalse();
    assertThat(slow.winsVote(5, new LogPosition(3, 8))).isTrue();
  }

  @Test
  void aLeadersBarrierAdmitsItWhileAnotherVoterIsDown() throws Exception {
    Played leader = play(4);
    leader.term = 3;
    leader.barrier = new LogPosition(3, 8);
    others.getLast().up = false;
    startAndAwaitAdmission();

    assertThat(others.get(1).isFollowed(2)).isFalse();
    assertThat(others.get(1).winsVote(4, new LogPosition(3, 7))).isFalse();
    assertThat(leader.isFollowed(3)).isTrue();
  }

  @Test
  void anOutdatedVoterAdmitsNobodyByItsStatusOrItsBarrier() throws Exception {
    Played leader = play(2);
    leader.level = 9;
    leader.barrier = leader.position;
    start();

    leader.awaitRounds(4);
    assertThat(node.waitingFor()).contains(leader.address + " (" + OutdatedPeer.REASON);
    assertThat(leader.isFollowed(1)).isFalse();

    leader.level = 10;
    awaitAdmission();
  }

  @ParameterizedTest
  @ValueSource(ints = {9, 10})
  void aStopTokenCountsOnlyAtAHolderThatIsNotOutdated(int level) throws Exception {
    Played holder = play(2);
    startAsLeader();
    Played down = others.getLast();
    down.obeys = _ -> false;
    node.close();
    assertThat(root.resolve("raft/stopped")).exists();
    down.up = false;
    holder.level = level;
    start();

    if (level == 10) {
      await(() -> node.waitingFor() == null);
    } else {
      holder.awaitRounds(4);
      assertThat(node.waitingFor()).contains(OutdatedPeer.REASON);
    }
  }
}
