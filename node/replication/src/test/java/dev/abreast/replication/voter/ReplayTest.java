package dev.abreast.replication.voter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.graph.CommitCodec;
import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.Stamp;
import dev.abreast.graph.Turn;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Commit;
import dev.abreast.model.Failure;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import dev.abreast.model.VertexId;
import dev.abreast.replication.raft.Proposal;
import dev.abreast.replication.raft.RaftNode;
import dev.abreast.replication.raft.ReplayDiffersException;
import dev.abreast.replication.storage.DataFolder;
import dev.abreast.replication.voter.Voters.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;

/** A log that leads elsewhere when it is applied again, as it would under other rules. */
class ReplayTest extends VotersTestBase {
  @Test
  void aVoterHaltsAtEachStartAndWritesNoCheckpoint() throws IOException {
    Node only = stopWithALogThatLeadsElsewhere();
    voters.checkpointLogBytes = 1;

    for (int start = 0; start < 2; start++) {
      only.blockMillis = 100;
      only.start();
      voters.await("a verdict", () -> only.fatal != null || only.leads());

      assertThat(only.fatal)
          .isInstanceOf(ReplayDiffersException.class)
          .hasMessageContaining("led to revision 11")
          .hasMessageContaining("now leads to revision 10");
      only.stop();
      only.fatal = null;
    }
    assertThat(Voters.files(only.path, ".checkpoint")).isEmpty();
  }

  @Test
  void recoveryRefusesUnlessItIsToldToGoOn() throws IOException {
    Node only = stopWithALogThatLeadsElsewhere();

    try (DataFolder folder = DataFolder.open(only.path)) {
      assertThatThrownBy(() -> NewCluster.recover(folder))
          .isInstanceOf(ReplayDiffersException.class);
      assertThat(NewCluster.recover(folder, true, false).revision()).isEqualTo(10);
    }

    only.start();
    assertThat(voters.commit(1, 10)).isEqualTo(11);
  }

  @Test
  void aWitnessThatIsDamagedOrMissingStopsNothing() throws IOException {
    voters.start(1);
    Node only = voters.leader();
    voters.commit(5, 10);
    only.stop();
    only.corrupt("witness", 38);
    only.corrupt("witness", 512 + 38);
    only.start().awaitRevision(5);
    only.stop();
    Files.delete(Voters.files(only.path, "witness").getFirst());

    only.start();

    assertThat(voters.commit(1, 10)).isEqualTo(6);
  }

  @Test
  void aLogWithTheDigestsOfADevelopmentBuildIsRefusedWithARemedy() throws IOException {
    // With its length, this takes the 8 bytes that such a digest did.
    Node only = stopWithoutAWitnessAfterGuardingBy("1234567");

    only.start();
    voters.await("a verdict", () -> only.fatal != null || only.leads());

    assertThat(only.fatal).hasMessageContaining("abreast backup");
    only.stop();
    only.fatal = null;
    try (DataFolder folder = DataFolder.open(only.path)) {
      assertThatThrownBy(() -> NewCluster.recover(folder)).hasMessageContaining("abreast backup");
    }
  }

  @Test
  void aLogWithTheDigestsOfAReleaseOpensWithoutAWitness() throws IOException {
    Node only = stopWithoutAWitnessAfterGuardingBy("0a".repeat(32));
    Files.createFile(only.path.resolve("is-current"));
    only.start();

    assertThat(voters.commit(1, 10)).isEqualTo(2);
  }

  private Node stopWithoutAWitnessAfterGuardingBy(String digest) throws IOException {
    voters.start(1);
    Node only = voters.leader();
    voters.commit(1, 10);
    Member query = new Member("RETURN 1");
    List<Guard> guards =
        List.of(
            new Guard.Absent(new VertexId("Truck", "none")),
            new Guard.Some(query),
            new Guard.Unchanged("m", query, digest));
    // Only an entry of an earlier level holds a guard's query.
    byte[] commit = CommitCodec.encode(new Commit(guards, voters.nextCommit(10).changes()));
    var entry =
        new Entry(new Stamp(FeatureLevel.SIX, 0, 0, Stamp.NO_LIMIT), Turn.NONE, List.of(commit));
    RaftNode raft = FieldSupport.extraction().fieldValue("raft", RaftNode.class, only.voter);
    var logged = new CompletableFuture<Void>();
    raft.propose(
        entry.encode(),
        new Proposal() {
          @Override
          public void onCommitted() {
            logged.complete(null);
          }

          @Override
          public void onFailed(Failure failure) {
            logged.completeExceptionally(new AbreastException(failure));
          }
        });
    logged.join();
    only.stop();
    Files.delete(Voters.files(only.path, "witness").getFirst());
    return only;
  }

  /** The graph takes one commit that the log lacks, and then ten that it has. */
  private Node stopWithALogThatLeadsElsewhere() throws IOException {
    voters.start(1);
    Node only = voters.leader();
    only.awaitRevision(0);
    // A write beside the log must not come in the middle of the leader's own first entry.
    voters.await(
        "the first entry to be applied",
        () ->
            only.graph.level() == FeatureLevel.NEWEST
                && only.voter.stats().raft().appliedIndex()
                    == only.voter.stats().raft().lastIndex());
    only.graph.apply(0, voters.nextCommit(10));
    assertThat(voters.commit(10, 10)).isEqualTo(11);
    only.stop();
    voters.forgetHistory();
    return only;
  }
}
