package dev.abreast.replication.voter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.abreast.graph.Block;
import dev.abreast.graph.CommitCodec;
import dev.abreast.graph.Graph;
import dev.abreast.replication.storage.BlockLog;
import dev.abreast.replication.storage.Capture;
import dev.abreast.replication.storage.DataFolder;
import dev.abreast.replication.storage.Disk;
import dev.abreast.replication.storage.StoredGraph;
import dev.abreast.replication.voter.Voters.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a recovery makes of a folder that a replica has written, or that is damaged. */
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
  void aLongerLogIsRefusedIfItLacksACommitThatAnotherFolderConfirms() throws IOException {
    node.start();
    voters.awaitAll(voters.commit(3, 10));
    List.copyOf(node.blocks).forEach(replica.graph()::replay);
    voters.awaitAll(voters.commit(20, 10));
    node.stop();
    Milestone ownEnd = milestone(node.blocks.getLast());
    assertThat(recover(node.saveDisk()).confirmed()).isEqualTo(ownEnd);
    Files.delete(node.path.resolve("raft/witness"));
    Milestone elsewhere = Milestone.parse(milestone(follow(5).getLast()).toString());

    try (DataFolder folder = DataFolder.open(node.path)) {
      assertThatIOException()
          .isThrownBy(() -> NewCluster.recover(folder, false, false, elsewhere))
          .withMessageContaining("lacks the confirmed commit 8-");
      NewCluster recovered = NewCluster.recover(folder, false, false, ownEnd);
      assertThat(recovered.revision()).isEqualTo(23);
      assertThat(recovered.confirmed().revision()).isZero();
    }
  }

  @Test
  void aFolderThatWasRecoveredIsJudgedAsItWasBefore() throws IOException {
    node.start();
    voters.awaitAll(voters.commit(3, 10));
    List.copyOf(node.blocks).forEach(replica.graph()::replay);
    voters.awaitAll(voters.commit(20, 10));
    node.stop();
    Files.delete(node.path.resolve("raft/witness"));
    Milestone inTail = milestone(node.blocks.get(node.blocks.size() - 2));
    Milestone elsewhere = milestone(follow(5).getLast());
    NewCluster first = recover(node.path);

    try (DataFolder folder = DataFolder.open(node.path)) {
      assertThatIOException()
          .isThrownBy(() -> NewCluster.recover(folder, false, false, elsewhere))
          .withMessageContaining("lacks the confirmed commit 8-");
      assertThat(NewCluster.recover(folder, false, false, inTail))
          .usingRecursiveComparison()
          .ignoringFields("clusterId")
          .isEqualTo(first);
    }
  }

  @Test
  void aCommitOfOneClusterIsNotTakenToBeInTheCheckpointOfAnother() throws IOException {
    node.start();
    voters.awaitAll(voters.commit(10, 10));
    node.stop();
    Milestone elsewhere = milestone(follow(5).getLast());
    recover(node.path);
    node.start();
    voters.commit(1, 10);
    node.stop();

    try (DataFolder folder = DataFolder.open(node.path)) {
      assertThatIOException()
          .isThrownBy(() -> NewCluster.recover(folder, false, false, elsewhere))
          .withMessageContaining("lacks the confirmed commit 5-")
          .withMessageContaining("of another cluster");
      assertThat(NewCluster.recover(folder).confirmed().revision()).isEqualTo(11);
    }
  }

  @Test
  void anOutgrownHistoryIsNotTakenToHoldACommitThatItCannotCompare() throws IOException {
    List<Block> shared = follow(3);
    store(shared);
    raiseEpoch(node.path, 1);
    Path grown = node.saveDisk();
    try (Graph other = new Graph();
        DataFolder folder = DataFolder.open(grown)) {
      shared.forEach(other::replay);
      BlockLog log = new BlockLog(folder);
      log.append(
          List.of(other.apply(0, List.of(CommitCodec.encode(voters.nextCommit(7)))).block()));
      log.flush(4);
      log.endSegment();
      folder.raiseEpoch(2);
    }
    store(follow(5));
    Milestone later = Milestone.parse(recover(grown).last().toString());
    assertThat(later.revision()).isEqualTo(4);

    assertIsOutgrownBy(later);
    assertThat(recover(node.path).confirmed().epoch()).isEqualTo(1);
    assertIsOutgrownBy(later);
  }

  /** A node can hear of an epoch long before it has the commits that were made in it. */
  @Test
  void anEarlierEpochIsTakenIfItHoldsAllThatALaterOneDoes() throws IOException {
    store(follow(3));
    raiseEpoch(node.path, 1);
    Path behind = node.saveDisk();
    raiseEpoch(behind, 2);
    store(follow(5));
    Milestone later = recover(behind).last();

    try (DataFolder folder = DataFolder.open(node.path)) {
      assertThat(NewCluster.recover(folder, false, false, later).revision()).isEqualTo(8);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, ''", "1, -1", "2, -3", "3, -2", "0, -2"})
  void anyOtherHistoryHoldsTheEarlierCommitsOfItsCluster(long epoch, String ending)
      throws IOException {
    List<Block> blocks = follow(5);
    store(blocks);
    String early = milestone(blocks.getFirst()).toString().replaceFirst("-0$", ending);
    raiseEpoch(node.path, epoch);
    recover(node.path);

    try (DataFolder folder = DataFolder.open(node.path)) {
      assertThat(NewCluster.recover(folder, false, false, Milestone.parse(early)).revision())
          .isEqualTo(5);
    }
  }

  @Test
  void aLaterLeadersLogHasAHigherTermAndAReplicaHasNone() throws IOException {
    node.start();
    voters.awaitAll(voters.commit(3, 10));
    List.copyOf(node.blocks).forEach(replica.graph()::replay);
    node.stop();
    Path earlier = node.saveDisk();
    node.start();
    voters.commit(1, 10);
    node.stop();
    Path later = node.saveDisk();
    node.restoreDisk(earlier);
    store(follow(5));

    assertThat(recover(earlier).term()).isPositive().isLessThan(recover(later).term());
    assertThat(recover(node.path).term()).isZero();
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
    try (DataFolder folder = DataFolder.open(node.path);
        Capture state = replica.capture(false)) {
      folder.checkpoints().save("old", new byte[0], state, true, _ -> true);
    }
    Path intact = node.saveDisk();
    try (DataFolder folder = DataFolder.open(intact)) {
      new BlockLog(folder).flush(5);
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
      try (DataFolder folder = DataFolder.open(node.path);
          Capture state = replica.capture(false)) {
        folder.checkpoints().save("old", new byte[0], state, true, _ -> true);
      }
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
      try (DataFolder folder = DataFolder.open(node.path);
          Capture state = replica.capture(false)) {
        folder.checkpoints().save("old", new byte[0], state, true, _ -> true);
      }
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
    NewCluster recovered = recover(node.path);
    assertThat(recovered.revision()).isEqualTo(revision);
    assertThat(recovered.confirmed().revision()).isEqualTo(revision);
    assertThat(recovered.leftOut()).isEmpty();
    assertThat(node.path.resolve("before-recovery-1")).doesNotExist();
  }

  private void assertLogIsNamed(long revision) throws IOException {
    NewCluster recovered = recover(node.path);
    assertThat(recovered.revision()).isEqualTo(revision);
    assertThat(recovered.leftOut()).singleElement().asString().contains("revision");
    assertThat(node.path.resolve("before-recovery-1")).exists();
  }

  private void assertIsOutgrownBy(Milestone later) throws IOException {
    try (DataFolder folder = DataFolder.open(node.path)) {
      assertThatIOException()
          .isThrownBy(() -> NewCluster.recover(folder, false, false, later))
          .withMessageContaining("from when the cluster had one voter");
    }
  }

  private static void raiseEpoch(Path path, long epoch) throws IOException {
    try (DataFolder folder = DataFolder.open(path)) {
      folder.raiseEpoch(epoch);
    }
  }

  private Milestone milestone(Block block) throws IOException {
    try (DataFolder folder = DataFolder.open(node.path)) {
      return Milestone.of(block.head(), folder);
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

  /** Writes a segment, as one run of a replica does. */
  private void store(List<Block> blocks) throws IOException {
    try (DataFolder folder = DataFolder.open(node.path)) {
      BlockLog log = new BlockLog(folder);
      log.append(blocks);
      log.flush(blocks.getLast().lastRevision());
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
}
