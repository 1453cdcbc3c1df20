package dev.abreast.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import dev.abreast.replication.storage.FormerVoterMark;
import dev.abreast.replication.storage.VoterAddress;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VoterChangeTest extends PlayedVotersTestBase {
  private Played first;
  private Played second;

  @BeforeEach
  void playTwoVoters() throws IOException {
    first = play(2);
    second = others.getLast();
  }

  @Test
  void aNewVoterGetsTheChangeOnlyAfterAMajorityOfTheOthers() throws Exception {
    startAsLeader();
    others.forEach(
        played -> played.obeys = request -> !hasSeenTheChange(played) || isHeartbeat(request));
    Played newcomer = newcomer();
    newcomer.obeys = _ -> true;

    CompletableFuture<Void> added = add(newcomer);
    await(() -> hasSeenTheChange(first));
    long heartbeats = heartbeats(newcomer);
    await(() -> heartbeats(newcomer) > heartbeats + 2);

    assertThat(hasSeenTheChange(newcomer)).isFalse();
    first.obeys = _ -> true;
    first.requests.forEach(Asked::agree);
    added.join();
  }

  /** The other two could elect a leader meanwhile, by the voters from before. */
  @Test
  void theStandbyAloneConfirmsNoReadUntilItsReplacementHasCommitted() throws Exception {
    startAsLeader();
    second.transport.mute();
    first.obeys = request -> !hasSeenTheChange(first) || isHeartbeat(request);
    Played standby = newcomer();
    standby.obeys = _ -> true;
    var offer = new RaftMessages.Volunteer(2_000, standby.status().capabilities());
    await(() -> standby.send(standby.transport, offer).join() instanceof RaftMessages.Promotion);
    await(() -> hasSeenTheChange(first));

    CompletableFuture<Void> read = node.readIndex();
    long heartbeats = heartbeats(standby);
    await(() -> heartbeats(standby) > heartbeats + 2);

    assertThat(read.isDone() && !read.isCompletedExceptionally()).isFalse();
    first.obeys = _ -> true;
    first.requests.forEach(Asked::agree);
    await(() -> !node.voters().contains(second.address));
    assertThat(node.voters()).containsExactlyInAnyOrder(self, first.address, standby.address);
  }

  @Test
  void aNewcomerThatAnswersButHoldsNothingGetsNoVote() throws Exception {
    startAsLeader();
    Played newcomer = newcomer();
    newcomer.obeys = RaftMessages.Welcome.class::isInstance;
    CompletableFuture<Void> added = add(newcomer);

    for (int heartbeats = 0; heartbeats < 5; ) {
      Asked asked = newcomer.await(AppendEntriesRequest.class::isInstance);
      var append = (AppendEntriesRequest) asked.request();
      if (append.getPrevLogIndex() > 0) {
        var empty = AppendEntriesResponse.newBuilder().setSuccess(false).setLastLogIndex(0);
        asked.reply().accept(empty.setTerm(append.getTerm()).build());
      } else if (append.getEntriesCount() == 0) {
        asked.agree();
        heartbeats += append.hasData() ? 0 : 1;
      }
    }

    assertThat(hasSeenTheChange(first)).isFalse();
    assertThat(added.isDone() && !added.isCompletedExceptionally()).isFalse();
  }

  @Test
  void aNewcomerGetsNoEntryUntilItHasStoredTheEpoch() throws Exception {
    folder.raiseEpoch(13);
    startAsLeader();
    Played newcomer = newcomer();

    CompletableFuture<Void> added = add(newcomer);
    Asked asked = newcomer.await(_ -> true);

    assertThat(asked.request()).isEqualTo(new RaftMessages.Welcome(folder.clusterId(), 14));
    asked.reply().accept(RaftMessages.refusal("its disk is full"));
    assertThatThrownBy(added::join).hasMessageContaining("its disk is full");
    assertThat(newcomer.requests).isEmpty();
  }

  @Test
  void aNewcomerStoresTheEpochThoughItHasNotBeenAdmitted() throws Exception {
    others.forEach(played -> played.up = false);
    start();
    first.awaitRounds(1);

    Object answer = first.send(first.transport, new RaftMessages.Welcome("id", 13)).join();

    assertThat(answer).isEqualTo(RaftMessages.Done.DONE);
    assertThat(folder.clusterId()).isEqualTo("id");
    assertThat(folder.epoch()).isEqualTo(13);
  }

  @Test
  void aFormerVotersFolderIsAVotersAgainBeforeItIsAdded() throws Exception {
    Files.createDirectory(RaftDisk.filesOf(folder));
    new FormerVoterMark(folder).set();
    others.forEach(played -> played.up = false);
    start();
    first.awaitRounds(1);

    first.send(first.transport, new RaftMessages.Welcome("id", 2)).join();

    assertThat(new FormerVoterMark(folder).mayStillVote()).isTrue();
    assertThat(new VoterAddress(folder).read()).isEqualTo(self);
  }

  @Test
  void aNewcomerThatDoesNotSayWhatItCanDoIsNotAdded() throws Exception {
    startAsLeader();
    Played newcomer = newcomer();
    newcomer.obeys = _ -> true;
    newcomer.up = false;

    assertThatThrownBy(add(newcomer)::join).hasMessageContaining("must be running");
    assertThat(newcomer.requests).isEmpty();
  }

  @Test
  void aNewcomerThatAnswersLateIsVettedAllTheSame() throws Exception {
    startAsLeader();
    Played newcomer = newcomer();
    newcomer.obeys = _ -> true;
    newcomer.up = false;
    CompletableFuture<Void> added =
        node.addVoter(
            newcomer.address,
            _ -> {
              throw new IllegalArgumentException("it is unfit");
            });

    newcomer.awaitRounds(2);
    newcomer.up = true;

    assertThatThrownBy(added::join).hasMessageContaining("it is unfit");
    assertThat(newcomer.requests).isEmpty();
  }

  @Test
  void aVoterThatAnswersButLacksTheLogDoesNotMakeUpForOneThatIsRemoved() throws Exception {
    checkRemovalWaitsForLaggingVoter();
  }

  private void checkRemovalWaitsForLaggingVoter() throws Exception {
    startAsLeader();
    catchUp(second);

    await(() ->
        node.removeVoter(second.address)
            .handle(
                (_, e) -> e == null || e.getMessage().contains(first.address + " has caught up"))
            .join());

    assertThat(hasSeenTheChange(first)).isFalse();
  }

  @Test
  void aLeaderWhoseDiskIsSlowTakesNoLaggingVoterForCaughtUp() throws Exception {
    // A pipe can't be opened for writing until it has a reader, so the log gets no first file.
    Path pipe =
        Files.createDirectories(RaftDisk.filesOf(folder))
            .resolve("%018d.segment.draft".formatted(1));
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    try {
      checkRemovalWaitsForLaggingVoter();
    } finally {
      Files.newInputStream(pipe).close();
    }
  }

  @Test
  void aLeaderThatWasLastToldAnOddEpochStoresTheNextBeforeItRemovesAVoter() throws Exception {
    folder.raiseEpoch(13);
    startAsLeader();

    remove(second);

    assertThat(folder.epoch()).isEqualTo(14);
  }

  @Test
  void aRepeatedRequestIsNotDoneWhileTheFirstHasNotCommitted() throws Exception {
    startAsLeader();
    others.forEach(
        played -> played.obeys = request -> !hasSeenTheChange(played) || isHeartbeat(request));
    Played newcomer = newcomer();
    newcomer.obeys = _ -> true;
    CompletableFuture<Void> added = add(newcomer);
    await(() -> hasSeenTheChange(first));

    assertThatThrownBy(add(newcomer)::join).hasMessageContaining("has not committed yet");

    first.obeys = _ -> true;
    first.requests.forEach(Asked::agree);
    added.join();
    add(newcomer).join();
  }

  @Test
  void aLeaderHandsOverRatherThanLogItsOwnRemoval() throws Exception {
    startAsLeader();
    catchUp(first);
    catchUp(second);

    var _ = node.removeVoter(self);

    await(() ->
        others.stream()
            .flatMap(played -> played.requests.stream())
            .anyMatch(asked -> asked.request() instanceof TimeoutNowRequest));
    assertThat(hasSeenTheChange(first)).isFalse();
  }

  /** An odd epoch is from before the cluster grew, and the next may have been announced. */
  @ParameterizedTest
  @ValueSource(ints = {13, 14})
  void aLeaderStoresAVotersEpochBeforeItRemovesThatVoter(int epoch) throws Exception {
    startAsLeader();
    second.epoch = epoch;

    remove(second);

    assertThat(folder.epoch()).isEqualTo(14);
  }

  @Test
  void aLeaderTakesNoEpochFromAVoterThatHasGoneOnAlone() throws Exception {
    startAsLeader();
    second.isAlone = true;
    second.epoch = 13;

    remove(second);

    assertThat(folder.epoch()).isEqualTo(2);
  }

  @Test
  void aVoterThatIsLeavingDoesNotStand() throws Exception {
    startInANewCluster();
    Entry leaving = Entry.voters(1, List.of(first.address, second.address), everyone());
    assertThat(first.appends(1, LogPosition.NONE, 0, List.of(leaving))).isTrue();

    Object answer =
        first.send(first.transport, new JraftOverrides(self, null).orderToStand(1)).join();

    assertThat(answer).isInstanceOf(ErrorResponse.class);
  }

  @Test
  void aVoterSaysWhoIsLeaving() throws Exception {
    startInANewCluster();
    Entry leaving = Entry.voters(1, List.of(self, first.address), everyone());
    assertThat(first.appends(1, LogPosition.NONE, 0, List.of(leaving))).isTrue();

    var status = (VoterStatus) first.send(first.transport, RaftMessages.Ask.STATUS).join();

    assertThat(status.leaving()).containsExactly(second.address);
  }

  @Test
  void aLeaderWhoseDiskStallsWhileItAddsAVoterGivesUpTheLead() throws Exception {
    startAsLeader();
    Played newcomer = newcomer();
    // It stays alive, and never says where its log ends.
    newcomer.obeys =
        request ->
            request instanceof RaftMessages.Welcome
                || (isHeartbeat(request) && !((AppendEntriesRequest) request).hasData());
    CompletableFuture<Void> added = add(newcomer);
    newcomer.await(AppendEntriesRequest.class::isInstance);
    first.requests.clear();

    CompletableFuture<Segment> stall = stallTheLog();
    try {
      await(added::isDone);
    } finally {
      stall.completeExceptionally(new IOException("no spare"));
    }

    assertThatThrownBy(added::join).hasMessageContaining("lost the lead");
    first.await(request -> isVote(request, true));
  }

  /** Has the next append wait for a new segment, until the future fails. */
  private CompletableFuture<Segment> stallTheLog() throws ReflectiveOperationException {
    SegmentLog log = ((RaftDisk) field(RaftNode.class, "disk").get(node)).log();
    CompletableFuture<Segment> spare = new CompletableFuture<>();
    field(SegmentLog.class, "spare").set(log, spare);
    field(SegmentLog.class, "open").set(log, null);
    return spare;
  }

  private static Field field(Class<?> owner, String name) throws NoSuchFieldException {
    Field field = owner.getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }

  /** A new leader changes no voter until its first entry has committed, so it is asked again. */
  private void remove(Played voter) {
    catchUp(first);
    await(() -> node.removeVoter(voter.address).handle((_, e) -> e == null).join());
  }

  private CompletableFuture<Void> add(Played voter) {
    return node.addVoter(voter.address, _ -> {});
  }

  private static void catchUp(Played voter) {
    voter.position = new LogPosition(1_000, 1_000);
  }

  private Played newcomer() throws IOException {
    others.add(new Played());
    return others.getLast();
  }

  private static long heartbeats(Played voter) {
    return voter.requests.stream().filter(asked -> isHeartbeat(asked.request())).count();
  }

  private static boolean isHeartbeat(Object request) {
    return request instanceof AppendEntriesRequest append && append.getEntriesCount() == 0;
  }

  private static boolean hasSeenTheChange(Played voter) {
    return voter.requests.stream()
        .anyMatch(asked ->
            asked.request() instanceof AppendEntriesRequest append
                && append.getEntriesList().stream().anyMatch(each -> each.getOldPeersCount() > 0));
  }
}
