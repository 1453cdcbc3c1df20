package dev.abreast.server.upgrade;

import static dev.abreast.server.upgrade.Texts.definitions;
import static dev.abreast.server.upgrade.Texts.query;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Block;
import dev.abreast.graph.CommitCodec;
import dev.abreast.graph.Definitions;
import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.Graph;
import dev.abreast.graph.GraphOptions;
import dev.abreast.graph.checkpoint.CheckpointStart;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Definition;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Outcome;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.ReadableByteChannel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class UpgraderTest {
  private static final Map<String, Definition> OLD =
      definitions(
          query("mine", "MATCH (l:Load {carrier: $auth.carrier}) RETURN l.id"),
          query("depots", "MATCH (d:Depot) RETURN d.name"));
  private static final Map<String, Definition> UNMARKED =
      definitions(query("depots", "MATCH (d:Depot) RETURN d.name"));
  private static final UpgradeFile FILE = UpgradeFile.decode(Proposal.draft(OLD, List.of()));

  @AutoClose private final Graph voter = new Graph(GraphOptions.DEFAULT, FeatureLevel.TEN);
  @AutoClose private final Graph replica = new Graph();
  private final List<Block> unsent = new ArrayList<>();
  private final Upgrader upgrader = upgraderOf(FILE);

  @BeforeEach
  void storeAsAnOldRelease() {
    define(OLD);
    voter.overlayDefinitions(FILE::overlayOn);
  }

  @Test
  void belowTheLevelTheFileAppliesAndNothingIsStored() {
    upgrader.tend(voter, true);

    assertThat(upgrader.commit().join()).isFalse();
    assertThat(voter.storedDefinitions().all()).isEqualTo(OLD);
    assertThat(isMarked(voter.definitions())).isTrue();
    assertThat(voter.definitions().find("Load"))
        .isEqualTo(new Definition.Policy(false, "Load", "this.carrier = $auth.carrier").restated());
  }

  @Test
  void theLeaderCommitsItOnce() {
    voter.raiseLevel(FeatureLevel.ELEVEN);
    upgrader.tend(voter, true);
    upgrader.tend(voter, true);
    upgraderOf(FILE).tend(voter, true);

    assertThat(voter.revision()).isEqualTo(2);
    assertThat(voter.storedDefinitions().all()).containsAllEntriesOf(FILE.changes());
    assertThat(caughtUp().definitions().all()).isEqualTo(voter.definitions().all());
  }

  @Test
  void anotherNodeStepsInIfTheLeaderDoesNot() {
    voter.raiseLevel(FeatureLevel.ELEVEN);
    for (int call = 1; call < Upgrader.PATIENCE; call++) {
      upgrader.tend(voter, false);
    }
    assertThat(voter.revision()).isEqualTo(1);

    upgrader.tend(voter, false);
    assertThat(isMarked(voter.storedDefinitions())).isTrue();
  }

  @Test
  void aCommitThatALostLeaderHeldBackAppliesNoMore() {
    voter.raiseLevel(FeatureLevel.ELEVEN);
    List<byte[]> held = new ArrayList<>();
    var unanswered =
        new Upgrader(
            FILE,
            () -> completedFuture(voter),
            (commit, answer) -> {
              held.add(commit);
              answer.accept(new Failure(ErrorCode.UNKNOWN_OUTCOME, "the leader has changed"));
            });
    unanswered.tend(voter, true);
    upgrader.tend(voter, true);
    define(UNMARKED);

    assertThat(apply(held.getFirst())).matches(Definitions::isOutdated);
    assertThat(isMarked(voter.definitions())).isFalse();
  }

  @Test
  void theFileHasNoEffectAfterItsCommitEvenInALoadedCheckpoint() throws IOException {
    assertThat(CheckpointStart.read(checkpoint()).definitions().awaitUpgrade()).isTrue();
    voter.raiseLevel(FeatureLevel.ELEVEN);
    upgrader.tend(voter, true);
    define(UNMARKED);
    apply(CommitCodec.defining(Collections.singletonMap("Load", null), false));

    try (Graph restarted = Graph.read(checkpoint(), GraphOptions.DEFAULT)) {
      restarted.overlayDefinitions(FILE::overlayOn);
      upgraderOf(FILE).tend(restarted, true);
      assertThat(restarted.definitions().all()).isEqualTo(OLD);
    }
    assertThat(voter.definitions().all()).isEqualTo(OLD);
    assertThat(CheckpointStart.read(checkpoint()).definitions().awaitUpgrade()).isFalse();
  }

  @Test
  void aDifferingFileEndsAtTheCommitAndItsNamesCountAsChanged() {
    Definitions before = voter.definitions();
    voter.raiseLevel(FeatureLevel.ELEVEN);
    upgraderOf(Texts.file()).tend(voter, true);
    upgrader.tend(voter, true);

    assertThat(voter.definitions().all()).isEqualTo(OLD);
    assertThat(voter.definitions().revisionOf("depots")).isNotEqualTo(before.revisionOf("depots"));
    assertThat(voter.definitions().revisionOf("mine")).isEqualTo(before.revisionOf("mine"));
  }

  @Test
  void aDefinitionThatAnOldNodeChangesLosesItsMark() {
    define(definitions(query("depots", "MATCH (d:Depot) RETURN d.secret")));
    assertThat(isMarked(voter.definitions())).isFalse();
    assertThat(isMarked(voter.definitionsAt(1))).isTrue();

    voter.raiseLevel(FeatureLevel.ELEVEN);
    upgrader.tend(voter, true);
    assertThat(isMarked(voter.definitions())).isFalse();
    assertThat(voter.storedDefinitions().all()).containsKey("Load");
  }

  @Test
  void anotherClustersFileLeavesTheWayOpenForTheRightOne() {
    voter.raiseLevel(FeatureLevel.ELEVEN);
    upgraderOf(Texts.file("'theirs':{'stored':{'query':'RETURN 1'}}")).tend(voter, true);

    assertThat(voter.storedDefinitions().awaitUpgrade()).isTrue();
  }

  @Test
  void aPatternWithNoLabelIsALossOnlyIfSomeLabelHasNoPolicy() {
    Map<String, Definition> open =
        definitions("'loads':{'label':'Load','visible':true}", query("all", "MATCH (n) RETURN n"));
    assertThat(Losses.in(voter)).containsOnlyKeys("mine", "depots");

    apply(CommitCodec.defining(new TreeMap<>(open), true));
    voter.apply(1, Commit.of(new Change.Put(new VertexId("Load", 1L), Update.NONE)));
    assertThat(Losses.in(voter)).isEmpty();

    voter.apply(1, Commit.of(new Change.Put(new VertexId("Depot", 1L), Update.NONE)));
    assertThat(Losses.in(voter).get("all")).contains("`Depot`");

    voter.raiseLevel(FeatureLevel.ELEVEN);
    assertThat(Losses.in(voter)).isEmpty();
  }

  private Upgrader upgraderOf(UpgradeFile file) {
    return new Upgrader(
        file, () -> completedFuture(voter), (commit, answer) -> answer.accept(apply(commit)));
  }

  private static boolean isMarked(Definitions definitions) {
    return definitions.find("depots") instanceof Definition.Query query && query.seesAll();
  }

  private void define(Map<String, Definition> given) {
    apply(CommitCodec.defining(new TreeMap<>(given), false));
  }

  private Outcome apply(byte[] commit) {
    var applied = voter.apply(1, List.of(commit));
    if (applied.block() != null) {
      unsent.add(applied.block());
    }
    return applied.outcomes().getFirst();
  }

  private Graph caughtUp() {
    unsent.forEach(replica::replay);
    assertThat(replica.storedDefinitions().awaitUpgrade()).isFalse();
    return replica;
  }

  private ReadableByteChannel checkpoint() throws IOException {
    var out = new ByteArrayOutputStream();
    try (var state = voter.checkpoint(false)) {
      state.writeTo(Channels.newChannel(out));
    }
    return Channels.newChannel(new ByteArrayInputStream(out.toByteArray()));
  }
}
