package dev.abreast.replication.voter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.graph.Block;
import dev.abreast.graph.CommitCodec;
import dev.abreast.graph.Graph;
import dev.abreast.replication.storage.BlockLog;
import dev.abreast.replication.storage.Capture;
import dev.abreast.replication.storage.DataFolder;
import dev.abreast.replication.storage.Disk;
import dev.abreast.replication.storage.StoredGraph;
import dev.abreast.replication.storage.Voucher;
import dev.abreast.replication.voter.Voters.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a recovery makes of several folders, of a replica's, and of a damaged one. */
class RecoveryTest extends VotersTestBase {
  private final StoredGraph replica = new StoredGraph(new Graph());
  private Node node;

  @BeforeEach
  void addNode() {
    voters.keepsBlocks = true;
    node = voters.add();
  }

  @AfterEach
  void closeGraph() {
    replica.graph().close();
  }

  @Test
  void blocksCountWhereTheLogOfAFormerVoterWentAnotherWay() throws IOException {
    node.start();
    voters.awaitAll(voters.commit(3, 10));
    List<Block> shared = List.copyOf(node.blocks);
    voters.commit(20, 10);
    node.stop();
    shared.forEach(replica.graph()::replay);
    store(shared);
    store(follow(5));

    NewCluster recovered = recover(node.path);

    assertThat(recovered.revision()).isEqualTo(8);
    assertThat(recovered.leftOut()).singleElement().asString().contains("past revision 3");
    node.start().awaitRevision(8);
    assertThat(node.graph.head()).isEqualTo(replica.graph().head());
  }

  @Test
  void aLogThatAgreesWithTheBlocksCountsToItsEnd() throws IOException {
    node.start();
    voters.awaitAll(voters.commit(10, 10));
    node.stop();
    store(node.blocks.subList(0, 3));

    assertWhole(10);
  }

  /** A voter that has not witnessed the end of its log can't tell whether that committed. */
  @Test
  void aLogThatForksFromAReplicaIsRefusedEvenOnceItHasBeenRecovered() throws Exception {
    node.start();
    voters.awaitAll(voters.commit(3, 10));
    List<Block> shared = List.copyOf(node.blocks);
    voters.awaitAll(voters.commit(20, 10));
    node.stop();
    Files.delete(node.path.resolve("raft/witness"));
    shared.forEach(replica.graph()::replay);
    Path other = Files.createDirectory(node.path.resolveSibling("other"));
    store(other, shared);
    store(other, follow(5));
    History before = survey(node.path).histories().getFirst();
    assertThat(before.confirmed()).isZero();
    assertThat(before.term()).isPositive();

    assertRefused("fork after revision 3", node.path, other);
    recover(node.path);

    assertThat(survey(node.path).histories())
        .singleElement()
        .usingRecursiveComparison()
        .ignoringFields("cluster")
        .isEqualTo(before);
    assertRefused("fork after revision 3", node.path, other);
  }

  @Test
  void aRecoveredFolderIsOfItsOldClusterUntilItHasRun() throws Exception {
    node.start();
    voters.awaitAll(voters.commit(10, 10));
    node.stop();
    raiseEpoch(node.path, 1);
    History before = survey(node.path).histories().getFirst();
    assertThat(before.confirmed()).isEqualTo(10);

    recover(node.path);
    assertThat(survey(node.path).histories().getFirst().cluster()).isEqualTo(before.cluster());

    node.start();
    voters.commit(1, 10);
    node.stop();
    assertThat(survey(node.path).histories().getFirst().cluster()).isNotIn(0, before.cluster());
  }

  @Test
  void aLoneVoterIsNotTakenForOneOfSeveralByTheEpochThatItHasHeardOf() throws Exception {
    node.start();
    voters.awaitAll(voters.commit(10, 10));
    node.stop();
    raiseEpoch(node.path, 2);

    assertThat(survey(node.path).histories().getFirst().epoch()).isZero();
  }

  @Test
  void aReplicasEpochCountsUnlessItMayHaveComeWithAPromotion() throws Exception {
    store(follow(3));
    raiseEpoch(node.path, 2);
    assertThat(survey(node.path).histories().getFirst().epoch()).isEqualTo(2);

    Files.createDirectory(node.path.resolve("raft"));

    assertThat(survey(node.path).histories().getFirst().epoch()).isZero();
  }

  @Test
  void aFormerVotersEpochCountsOnceALeaderHasVouchedForItsBlocks() throws Exception {
    store(follow(3));
    Files.createDirectory(node.path.resolve("raft"));
    vouch();

    assertThat(survey(node.path).histories().getFirst().epoch()).isEqualTo(2);
  }

  @Test
  void aRecoveredReplicaHasNothingToKeepWhenItStartsAsAVoter() throws Exception {
    store(follow(3));
    vouch();
    recover(node.path);

    node.start().awaitRevision(3);

    assertThat(node.path.resolve("before-voting-1")).doesNotExist();
  }

  /** A node can hear of an epoch long before it has the commits that were made in it. */
  @Test
  void theFolderThatHoldsAllOthersIsChosenAndTheyAreLeftAsTheyAre() throws Exception {
    store(follow(3));
    raiseEpoch(node.path, 1);
    Path behind = node.saveDisk();
    raiseEpoch(behind, 2);
    store(follow(5));
    Survey before = survey(behind);

    assertThat(recoverAmong(null, behind, node.path, behind).revision()).isEqualTo(8);

    assertThat(survey(behind)).isEqualTo(before);
    node.start().awaitRevision(8);
  }

  @Test
  void aReplicaWhoseDiskFailedIsComparedByTheHeadThatItReached() throws Exception {
    Path behind = Files.createDirectory(node.path.resolveSibling("behind"));
    Path unknown = Files.createDirectory(node.path.resolveSibling("unknown"));
    List<Block> saved = follow(3);
    store(unknown, saved);
    try (DataFolder folder = DataFolder.open(behind)) {
      BlockLog log = new BlockLog(folder);
      log.append(saved);
      log.flush(follow(5).getLast().head());
      log.endSegment();
      folder.raiseEpoch(2);
    }
    checkpoint();
    store(follow(2));
    raiseEpoch(node.path, 1);

    assertRefused("can't be compared", unknown, node.path);
    assertThat(recoverAmong(null, behind, node.path).revision()).isEqualTo(10);
  }

  @Test
  void aKeptFolderThatHoldsMoreTakesItsNodesPlace() throws Exception {
    List<Block> blocks = follow(5);
    store(blocks.subList(0, 2));
    store(Files.createDirectory(node.path.resolve("before-copy-7")), blocks);

    assertThat(recoverAmong(null, node.path).revision()).isEqualTo(5);

    node.start().awaitRevision(5);
    assertThat(node.graph.head()).isEqualTo(replica.graph().head());
  }

  @Test
  void aKeptFolderThatForksIsRefusedUntilASideIsPickedAndTheOtherIsKept() throws Exception {
    node.start();
    voters.awaitAll(voters.commit(10, 10));
    node.stop();
    List<Block> shared = node.blocks.subList(0, 1);
    shared.forEach(replica.graph()::replay);
    Path aside = Files.createDirectory(node.path.resolve("set-aside-1"));
    store(aside, shared);
    store(aside, follow(20));

    assertRefused("fork after revision " + shared.getLast().lastRevision(), node.path);
    NewCluster recovered = recoverAmong(aside, node.path);

    assertThat(recovered.revision()).isEqualTo(replica.graph().revision());
    assertThat(recover(node.path.resolve("before-recovery-1")).revision()).isEqualTo(10);
  }

  @Test
  void aKeptFolderThatCannotBeReadIsNotPassedOver() throws Exception {
    store(follow(5));
    Path aside = Files.createDirectory(node.path.resolve("set-aside-1"));
    store(aside, follow(1));

    try (DataFolder _ = DataFolder.open(aside)) {
      assertRefused("set-aside-1 can't be read", node.path);
    }
  }

  @Test
  void aKeptFolderIsReadThroughALinkAndMissedIfThatLeadsNowhere() throws Exception {
    List<Block> blocks = follow(5);
    store(blocks.subList(0, 2));
    Path moved = node.path.resolveSibling("other-disk");
    Files.createSymbolicLink(node.path.resolve("set-aside-1"), moved);
    assertRefused("set-aside-1 can't be read", node.path);
    Files.createDirectory(moved);
    assertRefused("set-aside-1 can't be read", node.path);

    store(moved, blocks);
    Files.createSymbolicLink(moved.resolve("home"), node.path);

    assertThat(survey(node.path).histories()).hasSize(2);
    assertThat(recoverAmong(null, node.path).revision()).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(strings = {".*segment|end", ".*segment|end|witness|applied", ".*"})
  void aVotersLogThatIsGoneIsNamed(String deleted) throws IOException {
    store(follow(5));
    recover(node.path);
    node.start();
    voters.commit(10, 10);
    node.stop();
    for (Path file : Disk.list(node.path.resolve("raft"), deleted)) {
      Files.delete(file);
    }

    assertLogIsNamed(5);
  }

  @Test
  void aReplicasLogThatIsGoneIsNamed() throws IOException {
    follow(5);
    checkpoint();
    Path intact = node.saveDisk();
    try (DataFolder folder = DataFolder.open(intact)) {
      new BlockLog(folder).flush(replica.graph().head());
    }

    assertThat(recover(intact).leftOut()).isEmpty();
    assertLogIsNamed(5);
  }

  @Test
  void onlyAReplicasDataIsSaidToEndWhereCommitsCanGoMissingUnseen() throws IOException {
    store(follow(5));
    assertThat(recover(node.path).endsAsReplica()).isTrue();

    node.start();
    voters.commit(1, 10);
    node.stop();

    assertThat(recover(node.path).endsAsReplica()).isFalse();
  }

  @Test
  void aLookAtAReplicasLogDoesNotHideItsBlocks() throws IOException {
    store(follow(5));
    try (DataFolder folder = DataFolder.open(node.path);
        StoppedLog log = new StoppedLog(folder)) {
      assertThatIOException().isThrownBy(log::firstUnapplied);
    }

    assertWhole(5);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aMissingSegmentIsNamedAndTheOthersAreKept(int missing) throws IOException {
    for (int i = 0; i < 3; i++) {
      store(follow(5));
    }
    Path segment = files("blocks").get(missing);
    byte[] lost = Files.readAllBytes(segment);
    Files.delete(segment);

    NewCluster recovered = recover(node.path);

    assertThat(recovered.revision()).isEqualTo(5L * missing);
    assertThat(recovered.leftOut()).singleElement().asString().contains("reached revision 15");
    assertThat(recover(node.path).revision()).isEqualTo(5L * missing);
    Path kept = node.path.resolve("before-recovery-1");
    Files.write(kept.resolve(node.path.relativize(segment)), lost);
    assertThat(recover(kept).revision()).isEqualTo(15);
  }

  @Test
  void aDamagedBlockIsNamedUnlessAnotherSegmentMakesUpForIt() throws IOException {
    List<Block> blocks = follow(5);
    store(blocks);
    node.corrupt(".blocks", Files.size(files("blocks").getFirst()) - 1);
    Path damaged = node.saveDisk();
    Files.delete(damaged.resolve("reached"));
    store(blocks.subList(4, 5));

    assertThat(recover(damaged).leftOut()).singleElement().asString().contains("after revision 4");
    assertWhole(5);
  }

  @Test
  void aDamagedIncrementLeavesTheCheckpointBeforeIt() throws IOException {
    for (int commits : List.of(100, 1)) {
      follow(commits);
      checkpoint();
    }
    node.corrupt("2.checkpoint", Files.size(files("checkpoints").get(1)) - 1);

    NewCluster recovered = recover(node.path);

    assertThat(recovered.revision()).isEqualTo(100);
    assertThat(recovered.leftOut()).singleElement().asString().contains("2.checkpoint");
  }

  @Test
  void aVotersLogNeedsNoIdentity() throws IOException {
    node.start();
    voters.commit(10, 10);
    node.stop();
    node.corrupt("identity", 20);

    assertWhole(10);
  }

  @ParameterizedTest
  @ValueSource(strings = {"raft", "blocks", "checkpoints"})
  void aRestoreRefusesDataThatNamesNoCluster(String subfolder) throws IOException {
    if (subfolder.equals("raft")) {
      node.start();
      voters.commit(5, 10);
      node.stop();
      node.corrupt("identity", 20);
    } else if (subfolder.equals("blocks")) {
      store(follow(5));
    } else {
      follow(5);
      checkpoint();
      node.corrupt(".checkpoint", 0);
    }
    List<Path> before = files(subfolder);

    assertThatIOException()
        .isThrownBy(() -> DataFolder.openForRestore(node.path).close())
        .withMessageContaining("restore into an empty folder");

    assertThat(files(subfolder)).isEqualTo(before);
    assertThat(node.path.resolve("restoring")).doesNotExist();
  }

  @Test
  void aRestoreTakesTheFolderOfAVoterThatHasOnlyWaited() throws IOException {
    voters.add();
    node.start().stop();

    DataFolder.openForRestore(node.path).close();
  }

  @Test
  void anEmptyFolderIsRefused() {
    assertThatIOException().isThrownBy(() -> recover(node.path)).withMessageContaining("no data");
  }

  private void assertWhole(long revision) throws IOException {
    assertThat(survey(node.path).histories().getFirst().confirmed()).isEqualTo(revision);
    NewCluster recovered = recover(node.path);
    assertThat(recovered.revision()).isEqualTo(revision);
    assertThat(recovered.leftOut()).isEmpty();
    assertThat(node.path.resolve("before-recovery-1")).doesNotExist();
  }

  private void assertLogIsNamed(long revision) throws IOException {
    NewCluster recovered = recover(node.path);
    assertThat(recovered.revision()).isEqualTo(revision);
    assertThat(recovered.leftOut()).singleElement().asString().contains("revision");
    assertThat(node.path.resolve("before-recovery-1")).exists();
  }

  private void assertRefused(String reason, Path... folders) throws IOException {
    Survey before = survey(folders);
    assertThatThrownBy(() -> recoverAmong(null, folders))
        .isInstanceOf(Choice.RefusedException.class)
        .hasMessageContaining(reason);
    assertThat(survey(folders)).isEqualTo(before);
  }

  private static Survey survey(Path... folders) throws IOException {
    try (Recovery recovery = new Recovery(false, false)) {
      return recovery.survey(List.of(folders));
    }
  }

  private static void raiseEpoch(Path path, long epoch) throws IOException {
    try (DataFolder folder = DataFolder.open(path)) {
      folder.raiseEpoch(epoch);
    }
  }

  private void vouch() throws IOException {
    try (DataFolder folder = DataFolder.open(node.path)) {
      folder.reassign("old");
      folder.raiseEpoch(2);
      Voucher.write(folder, 2);
    }
  }

  private void checkpoint() throws IOException {
    try (DataFolder folder = DataFolder.open(node.path);
        Capture state = replica.capture(false)) {
      folder.checkpoints().save("old", new byte[0], state, true, _ -> true);
    }
  }

  private List<Block> follow(int commits) {
    List<Block> blocks = new ArrayList<>();
    for (int i = 0; i < commits; i++) {
      byte[] commit = CommitCodec.encode(voters.nextCommit(1000));
      blocks.add(replica.graph().apply(0, List.of(commit)).block());
    }
    return blocks;
  }

  private void store(List<Block> blocks) throws IOException {
    store(node.path, blocks);
  }

  /** Writes a segment, as one run of a replica does. */
  private static void store(Path path, List<Block> blocks) throws IOException {
    try (DataFolder folder = DataFolder.open(path)) {
      BlockLog log = new BlockLog(folder);
      log.append(blocks);
      log.flush(blocks.getLast().head());
      log.endSegment();
    }
  }

  private List<Path> files(String subfolder) throws IOException {
    return Disk.list(node.path.resolve(subfolder), ".*");
  }

  private NewCluster recover(Path path) throws IOException {
    voters.forgetHistory();
    try (DataFolder folder = DataFolder.open(path)) {
      return NewCluster.recover(folder);
    }
  }

  private NewCluster recoverAmong(@Nullable Path picked, Path... folders)
      throws IOException, Choice.RefusedException {
    voters.forgetHistory();
    try (Recovery recovery = new Recovery(false, false)) {
      return recovery.found(recovery.choose(recovery.survey(List.of(folders)), picked));
    }
  }
}
