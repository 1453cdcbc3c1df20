package dev.abreast.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.CommitCodec;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What nodes keep for links that carry less than is sent. The times are simulated ones. */
class LinkRoomTest {
  private static final int MIB = 1 << 20;
  private static final int ROOM = 4 * MIB;

  private final SimCluster cluster = new SimCluster(7, 1);
  private final List<Outcome> answers = new ArrayList<>();
  private SimNode leader;
  private SimNode replica;

  @BeforeEach
  void startCluster() {
    cluster.pendingBytes = ROOM;
    cluster.unsentBytes = ROOM;
    cluster.ringBytes = 4 * ROOM;
    cluster.add(3).settleAndCheck();
    cluster.commitGapMillis = 0;
    cluster.hasOtherWriters = true;
    leader = cluster.leader();
    replica = cluster.replicas().getFirst();
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void aChildsCommitsAreRefusedWhileItsOutcomesPileUp() {
    outcomeOf(leader, putOf(15_000));
    cluster.network.slowSenders.add(leader.address());
    for (int i = 0; i < 500; i++) {
      replica.feed.submit(List.of(returningTheText()), answers::addAll);
      cluster.network.run(10);
      assertThat(leader.process.unsentBytes()).isLessThan(ROOM / 4);
    }
    cluster.await("all answers", () -> answers.size() == 500);
    assertThat(answers).allMatch(answer -> answer instanceof Committed || isOverloaded(answer));
    assertThat(outcomeOf(replica, returningTheText())).isInstanceOf(Committed.class);
  }

  @Test
  void aLinkIsClosedIfCommitsThatWereLetInReturnTooMuch() {
    outcomeOf(leader, putOf(15_000));
    cluster.network.slowSenders.add(leader.address());
    cluster.raft.beBusy(400);
    for (int i = 0; i < 30; i++) {
      for (SimNode each : cluster.replicas()) {
        each.feed.submit(Collections.nCopies(10, returningTheText()), answers::addAll);
      }
      cluster.network.run(10);
    }
    cluster.network.run(500);
    assertThat(leader.process.unsentBytes()).isLessThan(ROOM + MIB);
    cluster.network.slowSenders.clear();
    cluster.awaitFresh(cluster.replicas());
    assertThat(outcomeOf(replica, returningTheText())).isInstanceOf(Committed.class);
  }

  @Test
  void blocksWaitInTheRingUntilALinkHasRoom() {
    cluster.network.slowSenders.add(leader.address());
    for (int i = 0; i < 60; i++) {
      outcomeOf(leader, putOf(100_000 + i));
    }
    assertThat(leader.process.unsentBytes()).isLessThan(ROOM / 2);
    cluster.await("all blocks", () -> replica.head.equals(cluster.raft.head()));
    assertThat(leader.feed.stats().copiesServed()).isZero();
  }

  @Test
  void commitsThatWereGivenUpTakeRoomUntilTheyHaveLeft() {
    cluster.network.slowSenders.add(replica.address());
    for (int i = 0; i < 40; i++) {
      replica.feed.submit(List.of(putOf(MIB / 2)), answers::addAll);
      cluster.network.run(1_000);
      assertThat(replica.process.unsentBytes()).isLessThan(ROOM + MIB);
    }
    cluster.network.slowSenders.clear();
    cluster.network.run(1_000);
    assertThat(replica.feed.stats().pendingCommitBytes()).isZero();
    assertThat(outcomeOf(replica, putOf(MIB / 2))).isInstanceOf(Committed.class);
  }

  @Test
  void aLongCommitThatCannotArriveInTimeGivesUpItsRoom() {
    cluster.network.slowSenders.add(replica.address());
    replica.feed.submit(List.of(putOf(ROOM)), answers::addAll);
    cluster.network.run(3_000);
    assertThat(outcomeOf(leader, putOf(2 * MIB))).isInstanceOf(Committed.class);
  }

  @Test
  void aLongCommitThatWillArriveInTimeKeepsItsRoom() {
    cluster.network.slowSenders.add(replica.address());
    replica.feed.submit(List.of(putOf(MIB)), answers::addAll);
    cluster.network.run(2_200);
    leader.feed.submit(List.of(putOf(3 * MIB)), _ -> {});
    assertThat(outcomeOf(leader, putOf(2 * MIB))).matches(LinkRoomTest::isOverloaded);
    cluster.network.run(100);
    assertThat(answers).isEmpty();
  }

  @Test
  void largeCommitsLeaveRoomForSmallOnesEvenOfTheSameNode() {
    cluster.raft.beBusy(500);
    leader.feed.submit(List.of(putOf(ROOM)), _ -> {});
    for (int length : List.of(1, 2, MIB, 3, MIB / 2)) {
      replica.feed.submit(List.of(putOf(length)), answers::addAll);
    }
    cluster.await("all answers", () -> answers.size() == 5);
    assertThat(answers).filteredOn(Committed.class::isInstance).hasSize(3);
    assertThat(answers).filteredOn(LinkRoomTest::isOverloaded).hasSize(2);
  }

  private Outcome outcomeOf(SimNode node, byte[] commit) {
    List<Outcome> outcomes = new ArrayList<>();
    node.feed.submit(List.of(commit), outcomes::addAll);
    cluster.await("an outcome", () -> !outcomes.isEmpty());
    return outcomes.getFirst();
  }

  private static boolean isOverloaded(Outcome outcome) {
    return outcome instanceof Failure failure && failure.code() == ErrorCode.OVERLOADED;
  }

  private static byte[] putOf(int length) {
    Update text = Update.setting(Map.of("text", "x".repeat(length)));
    return CommitCodec.encode(Commit.of(new Change.Put(new VertexId("Note", 1), text)));
  }

  private static byte[] returningTheText() {
    String text = "MATCH (n:Note {id: 1}) SET n.seen = true RETURN n.text";
    return CommitCodec.encode(Commit.of(new Change.Cypher(new Member(text, Map.of()))));
  }
}
