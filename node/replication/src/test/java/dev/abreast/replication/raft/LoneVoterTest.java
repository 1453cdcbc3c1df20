package dev.abreast.replication.raft;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import dev.abreast.replication.storage.DataFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A voter that was put back to when it was the only one, as others see it and as it sees them. */
class LoneVoterTest extends PlayedVotersTestBase {
  private static final LogPosition FAR = new LogPosition(50, 90);

  @Test
  void itsLogIsNotTakenForTheLongest() throws Exception {
    Played lone = playLoneLeader(2);
    lone.epoch = 1;
    others.getLast().epoch = 2;
    start();

    lone.awaitRounds(5);

    assertThat(node.waitingFor()).contains(lone.address + " is from when it was the only voter");
  }

  @Test
  void ifItGivesNoEpochItIsNeitherBelievedNorCondemned() throws Exception {
    Played lone = playLoneLeader(2);
    others.getLast().epoch = 2;
    start();

    lone.awaitRounds(5);

    assertThat(node.waitingFor())
        .contains(lone.address + " names no other voter", "keep every folder");
  }

  @Test
  void itIsToldThatItIsOutgrown() throws Exception {
    Played lone = playLoneLeader(2);
    lone.epoch = 1;
    folder.raiseEpoch(2);
    start();

    Object told = lone.await(VoterStatus.class::isInstance).request();

    assertThat(lone.status().isOutgrownBy((VoterStatus) told)).isTrue();
  }

  @Test
  void itGivesWayToAVoterThatItCannotAskBack() throws Exception {
    Played other = play(2);
    other.epoch = 2;
    other.up = false;
    folder.raiseEpoch(1);
    leadAloneAgain();

    other.transport.tell(self, Transport.Channel.CONTROL, other.status());

    assertSetAside();
  }

  @Test
  void aClusterThatHasShrunkToOneVoterIsBelieved() throws Exception {
    Played lone = playLoneLeader(2);
    lone.epoch = 3;
    others.getLast().epoch = 2;
    start();

    await(() -> node.waitingFor().startsWith("not one of the voters"));

    await(() -> lone.isFollowed(lone.term));
  }

  @Test
  void itsBarrierAdmitsNobody() throws Exception {
    Played lone = playLoneLeader(4);
    lone.position = new LogPosition(1, 2);
    lone.barrier = new LogPosition(1, 3);
    others.getLast().up = false;
    start();

    lone.awaitRounds(10);

    Played behind = others.get(1);
    assertThat(behind.winsVote(9, behind.position)).isFalse();
  }

  @Test
  void itBacksNoCandidate() throws Exception {
    Played candidate = play(2);
    leadAloneAgain();

    assertThat(candidate.winsVote(FAR.term(), FAR)).isFalse();
  }

  @Test
  void itAcknowledgesNoLeader() throws Exception {
    Played leader = play(2);
    leadAloneAgain();

    var _ = leader.send(leader.transport, leader.appending(50, LogPosition.NONE, 0, List.of()));

    assertSetAside();
  }

  @Test
  void noCheckpointReplacesItsLog() throws Exception {
    Played leader = play(2);
    leadAloneAgain();
    SnapshotMeta label =
        SnapshotMeta.newBuilder()
            .setLastIncludedTerm(FAR.term())
            .setLastIncludedIndex(FAR.index())
            .build();

    var _ =
        leader.send(
            leader.transport,
            InstallSnapshotRequest.newBuilder()
                .setGroupId(Exchange.GROUP)
                .setServerId(leader.address.toString())
                .setPeerId(self.toString())
                .setTerm(FAR.term())
                .setMeta(label)
                .setUri(new CheckpointDownload.Offer(leader.address, 1, 1, "id", label, 1).format())
                .build());

    assertSetAside();
  }

  @Test
  void itGivesWayToAVoterThatOnlyAsksForItsStatus() throws Exception {
    Played starting = play(2);
    starting.epoch = 2;
    folder.raiseEpoch(1);
    leadAloneAgain();

    var _ = starting.send(starting.transport, RaftMessages.Ask.STATUS);

    assertSetAside();
  }

  @Test
  void oneThatHasLostItsEpochHaltsAndKeepsItsData() throws Exception {
    Played removed = play(2);
    removed.epoch = 2;
    folder.raiseEpoch(3);
    shrinkToThisVoter();
    node.close();
    folder.close();
    Files.delete(root.resolve("epoch"));
    Files.delete(root.resolve("epoch-copy"));
    folder = DataFolder.open(root);
    leadAlone();
    folder.raiseEpoch(Epochs.suiting(0, 1));
    node.close();
    folder.close();
    folder = DataFolder.open(root);
    leadAlone();

    removed.transport.tell(self, Transport.Channel.CONTROL, removed.status());

    assertHalted();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatMissedTheEpochOfAShrinkHaltsAndKeepsItsData(boolean restarts) throws Exception {
    Played removed = play(2);
    removed.epoch = 2;
    shrinkToThisVoter();
    folder.raiseEpoch(Epochs.suiting(0, 1));
    if (restarts) {
      node.close();
      leadAlone();
    }

    removed.transport.tell(self, Transport.Channel.CONTROL, removed.status());

    assertHalted();
  }

  @Test
  void afterAShrinkItGivesWayToALogThatGoesOnFromThat() throws Exception {
    Played later = play(2);
    folder.raiseEpoch(3);
    shrinkToThisVoter();
    node.close();
    leadAlone();
    later.epoch = 4;
    later.position = new LogPosition(1, 9);

    later.transport.tell(self, Transport.Channel.CONTROL, later.status());

    assertSetAside();
  }

  @Test
  void itKeepsItsDataFromAnAdditionThatNeverEnded() throws Exception {
    Played newcomer = play(1);
    newcomer.epoch = 2;
    newcomer.joining = List.of(newcomer.address);
    folder.raiseEpoch(1);
    leadAloneAgain();

    newcomer.transport.tell(self, Transport.Channel.CONTROL, newcomer.status());

    assertHalted();
  }

  @Test
  void itGivesWayToTheVotersOnItsList() throws Exception {
    play(2).epoch = 2;
    folder.raiseEpoch(1);
    leadAloneAgain();
    node.close();

    start();

    assertSetAside();
  }

  @Test
  void itListensBeforeItLeads() throws Exception {
    play(2);
    folder.raiseEpoch(1);
    leadAloneAgain();
    node.close();
    long startNanos = System.nanoTime();

    start(List.of(self));
    await(node::leads);

    assertThat(System.nanoTime() - startNanos).isGreaterThan(SECONDS.toNanos(1));
  }

  @Test
  void aLeaderThatTriesToAddItDoesNotRaiseItsEpoch() throws Exception {
    Played leader = play(2);
    folder.raiseEpoch(1);
    leadAloneAgain();
    node.close();
    others.forEach(played -> played.up = false);
    start();
    leader.awaitRounds(1);

    var welcome = new RaftMessages.Welcome(folder.clusterId(), 2);
    Object answer = leader.send(leader.transport, welcome).join();

    assertThat(folder.epoch()).isEqualTo(1);
    assertThat(((ErrorResponse) answer).getErrorMsg()).contains("the only voter");
  }

  private Played playLoneLeader(int voters) throws IOException {
    Played lone = play(voters);
    lone.isAlone = true;
    lone.term = 3;
    lone.position = new LogPosition(3, 4);
    lone.barrier = new LogPosition(3, 5);
    return lone;
  }

  private void leadAloneAgain() throws IOException {
    others.forEach(played -> played.clusterId = "");
    leadAlone();
    node.close();
    leadAlone();
  }

  private void leadAlone() throws IOException {
    start(List.of(self));
    await(node::leads);
  }

  /** The others' logs end at entry 5. This voter also gets the two entries that remove them. */
  private void shrinkToThisVoter() throws Exception {
    startAndAwaitAdmission();
    List<Entry> entries = new ArrayList<>(List.of(Entry.voters(1, everyone(), List.of())));
    entries.addAll(Collections.nCopies(4, Entry.of(1, 1)));
    entries.add(Entry.voters(1, List.of(self), everyone()));
    entries.add(Entry.voters(1, List.of(self), List.of()));
    assertThat(others.getFirst().appends(1, LogPosition.NONE, 7, entries)).isTrue();
    await(() -> node.leads() && node.waitingFor() == null);
  }

  private void assertHalted() throws InterruptedException {
    assertThat(machine.failures.poll(TIMEOUT_SECONDS, SECONDS))
        .isNotInstanceOf(DivergedException.class)
        .hasMessageContaining("was removed");
  }

  private void assertSetAside() throws InterruptedException {
    assertThat(machine.failures.poll(TIMEOUT_SECONDS, SECONDS))
        .isInstanceOf(DivergedException.class)
        .hasMessageContaining("the only voter");
  }
}
