package dev.abreast.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Author;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Guard;
import dev.abreast.model.HalfLoaded;
import dev.abreast.model.Job;
import dev.abreast.model.JobStep;
import dev.abreast.model.Limits;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import dev.abreast.model.RetryKey;
import dev.abreast.model.Stage;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.protocol.JobListing;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JobsTest {
  private static final VertexId SCAN = new VertexId("Scan", 1);
  private static final Commit ADD = Commit.of(Graphs.add(Graphs.truck(1), "n", 1L));

  private final Graph graph = new Graph();
  private final List<Block> blocks = new ArrayList<>();

  @Test
  void thePositionMovesOnlyWithItsChanges() {
    start("a");
    assertThat(apply(ADD.withJobSteps(move("a", 0)))).isInstanceOf(Committed.class);
    assertStale(apply(ADD.withJobSteps(move("a", 0))));
    Commit guarded = new Commit(List.of(new Guard.Exists(SCAN, Map.of())), ADD.changes());
    assertThat(JobStep.isRefusal((Failure) apply(guarded.withJobSteps(move("a", 1))))).isFalse();
    Change dangling = new Change.Link(new EdgeId(SCAN, "OF", SCAN), Update.NONE);
    assertThat(apply(Commit.of(dangling).withJobSteps(move("a", 1)))).isInstanceOf(Failure.class);
    assertThat(only().position()).isEqualTo(1);
  }

  @Test
  void aReplacedRunNeitherAppliesALineNorUsesUpItsKey() {
    start("a");
    apply(steps(new JobStep.Edit("j", "b", null, Map.of())));
    Commit line = ADD.withRetryKey(new RetryKey("w", 1));
    assertStale(apply(line.withJobSteps(move("a", 0))));
    Outcome first = apply(line.withJobSteps(move("b", 0)));
    assertThat(first).isInstanceOf(Committed.class);
    assertThat(apply(line.withJobSteps(move("b", 0)))).as("a retry").isEqualTo(first);
    assertThat(apply(line)).as("its own writer's retry").isEqualTo(first);
  }

  @Test
  void aCommitThatAskedForNoJobStaysRefusedOnceTheJobHasEnded() {
    start("a");
    Commit once =
        ADD.withRetryKey(new RetryKey("w", 1))
            .withJobSteps(List.of(new JobStep.Check("j", Job.NO_TOKEN)));
    assertStale(apply(once));
    apply(steps(new JobStep.End("j")));
    assertStale(apply(once));
  }

  @Test
  void aGuardsRefusalIsFinalInACommitThatStartsItsOwnJob() {
    Job job = new Job("j", "a", 0, List.of(), false, Map.of(), false);
    Commit once =
        new Commit(List.of(new Guard.Exists(SCAN, Map.of())), ADD.changes())
            .withRetryKey(new RetryKey("w", 1))
            .withJobSteps(List.of(new JobStep.Put(job), new JobStep.Check("j", "a")));
    assertThat(apply(once)).isInstanceOf(Failure.class);
    apply(Commit.of(new Change.Put(SCAN, Update.NONE)));
    assertThat(apply(once)).isInstanceOf(Failure.class);
  }

  @Test
  void aReservedLabelRefusesEveryOtherWriterUntilTheJobEnds() {
    apply(Commit.of(new Change.Put(SCAN, Update.NONE), ADD.changes().getFirst()));
    start("a", "Scan");
    List<Change> writes =
        List.of(
            new Change.Put(new VertexId("Scan", 2), Update.NONE),
            new Change.Put(Graphs.truck(1), Update.NONE.addingLabels(List.of("Scan"))),
            new Change.Link(new EdgeId(Graphs.truck(1), "HAS", SCAN), Update.NONE),
            new Change.Unlink(new EdgePattern(null, "HAS", SCAN, null)),
            cypher("CREATE (:Scan {id: 3})"),
            cypher("CREATE (:Photo:Scan {id: 3})"),
            cypher("MATCH (v) SET v.seen = true"),
            new Change.Delete(SCAN));
    for (Change write : writes) {
      Failure refusal = (Failure) apply(Commit.of(ADD.changes().getFirst(), write));
      assertThat(refusal.message()).contains("Scan is reserved", "abreast jobs --abandon j");
      assertThat(refusal.index()).isEqualTo(1);
    }
    Change named = Graphs.add(Graphs.truck(1), "Scan", 1L);
    assertThat(apply(new Commit(List.of(new Guard.Exists(SCAN, Map.of())), List.of(named))))
        .as("a guard on the label, and a property of its name")
        .isInstanceOf(Committed.class);
    assertThat(apply(Commit.of(writes.getFirst()).withJobSteps(move("a", 0))))
        .isInstanceOf(Committed.class);
    apply(steps(new JobStep.End("j")));
    assertThat(apply(new Commit(List.of(), writes))).isInstanceOf(Committed.class);
  }

  @Test
  void aStageIsCheckedAsItApplies() {
    Commit put = Commit.of(new Change.Put(SCAN, Update.NONE));
    apply(put.asPart(new Stage("early", 0, false)));
    start("a", "Scan");
    assertThat(((Failure) apply(ADD.asPart(new Stage("early", 1, true)))).message())
        .contains("reserved");

    apply(put.asPart(new Stage("own", 0, false)).withJobSteps(move("a", 0)));
    assertThat(only().position()).isZero();
    assertThat(apply(ADD.asPart(new Stage("own", 1, true)).withJobSteps(move("a", 0))))
        .isInstanceOf(Committed.class);
    assertThat(only().position()).isEqualTo(1);
    assertThat(replica().jobs().all()).containsExactly(only());
  }

  @Test
  void aJobClosesTheGraphToConsolesAndToGuardsOnTheMark() {
    apply(steps(new JobStep.Put(new Job("j", "a", 0, List.of(), true, Map.of(), false))));
    assertThat(replica().isHalfLoaded()).isTrue();
    byte[] ofConsole = Envelope.withSubject(CommitCodec.encode(ADD), "ann");
    assertThat(graph.apply(0, List.of(ofConsole)).outcomes()).containsExactly(HalfLoaded.REFUSAL);
    Commit guarded = new Commit(List.of(new Guard.Absent(HalfLoaded.MARK)), ADD.changes());
    assertThat(apply(guarded)).isInstanceOf(Failure.class);
    apply(steps(new JobStep.End("j")));
    assertThat(graph.isHalfLoaded()).isFalse();
    assertThat(apply(guarded)).isInstanceOf(Committed.class);
  }

  @Test
  void anEndIsSeenByARunThatBeganBeforeItEvenOnceItIsForgotten() {
    start("a");
    long began = graph.revision();
    apply(steps(new JobStep.End("j", 7L)));
    assertStale(apply(steps(new JobStep.CheckNotEnded("j", began))));
    assertThat(apply(steps(new JobStep.CheckNotEnded("other", began))))
        .isInstanceOf(Committed.class);
    long later = graph.revision();
    for (int i = 0; i < Jobs.MOST_ENDS; i++) {
      apply(steps(new JobStep.End("n" + i, 8L)));
    }
    assertThat(graph.jobs().list(JobListing.ENDED).rows()).hasSize(Jobs.MOST_ENDS);
    assertStale(apply(steps(new JobStep.CheckNotEnded("j", began))));
    assertThat(apply(steps(new JobStep.CheckNotEnded("j", later)))).isInstanceOf(Committed.class);
  }

  @Test
  void onlyAnotherWriterThatEmptiesTheGraphIsNoted() {
    Commit wipe = Commit.of(new Change.Delete(Graphs.truck(1)));
    start("a");
    apply(ADD);
    apply(wipe.withJobSteps(move("a", 0)));
    apply(Commit.of());
    assertThat(only().wasEmptied()).isFalse();
    apply(ADD);
    apply(wipe);
    apply(ADD);
    assertThat(only().wasEmptied()).isTrue();
    assertThat(replica().jobs().all()).containsExactly(only());
  }

  @Test
  void aFullGraphHasRoomForJobsUpToTheirOwnLimit() {
    Stamp full = new Stamp(FeatureLevel.NEWEST, 0, 0, 1, Stamp.NO_LIMIT);
    Map<String, String> half = Map.of("text", "x".repeat(Limits.JOB_BYTES / 2));
    List<byte[]> commits =
        Stream.of("j", "k")
            .map(name -> new JobStep.Put(new Job(name, "a", 0, List.of(), false, half, false)))
            .map(put -> CommitCodec.encode(steps(put)))
            .toList();
    List<Outcome> outcomes = graph.apply(full, commits, () -> {}).outcomes();
    assertThat(((Failure) outcomes.getLast()).code()).isEqualTo(ErrorCode.TOO_LARGE);
    assertThat(only().name()).isEqualTo("j");
  }

  @Test
  void theDigestCoversTheSteps() {
    start("a");
    Graph other = new Graph();
    other.apply(
        0,
        steps(new JobStep.Put(new Job("j", "b", 0, List.of(), false, Map.of("k", "é\""), false))));
    assertThat(other.head().digest()).isNotEqualTo(graph.head().digest());
  }

  @Test
  void anEarlierLevelHasNoJobs() {
    assertThat(
            new Graph(GraphOptions.DEFAULT, FeatureLevel.TEN).apply(0, steps(new JobStep.End("j"))))
        .isEqualTo(OutcomeCodec.LEVEL_TOO_LOW);
  }

  /** The leader takes a pending commit to apply, though the log will refuse it for its job. */
  @Test
  void aStatementNeverSeesTheChangesOfAStaleCommit() {
    try (PlayedLeader leader = new PlayedLeader(1, FeatureLevel.NEWEST)) {
      List<Outcome> stale = leader.submit(ADD.withJobSteps(move("a", 0)));
      List<Outcome> count = leader.submit(Commit.of(cypher("MATCH (v) RETURN count(v) AS n")));
      leader.finish();
      assertStale(stale.getFirst());
      assertThat(((Committed) count.getFirst()).results().getFirst().rows()).hasToString("[[0]]");
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void replicasBackupsAndCutBlocksHaveTheVotersJobs(long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    Graph replica = new Graph();
    for (int entry = 0; entry < 60; entry++) {
      Graph before = copyOf(graph);
      Graph alone = copyOf(graph);
      List<byte[]> commits = Stream.generate(() -> randomCommit(random)).limit(4).toList();
      Block block = graph.apply(0, commits).block();
      if (block != null) {
        replica.replay(Block.of(block.bytes()));
        Graph past = copyOf(before);
        past.replay(Block.of(before.replayAndCut(block, block.firstRevision()).bytes()));
        for (int i = 0; alone.revision() < block.firstRevision(); i++) {
          alone.apply(0, List.of(commits.get(i)));
        }
        assertThat(past.jobs().encode()).isEqualTo(alone.jobs().encode());
        assertThat(before.jobs().encode()).isEqualTo(graph.jobs().encode());
        past.close();
      }
      assertThat(replica.jobs().encode()).isEqualTo(graph.jobs().encode());
      before.close();
      alone.close();
    }
    assertThat(graph.revision()).isBetween(60L, 239L);
  }

  private static byte[] randomCommit(SplittableRandom random) {
    String name = "j" + random.nextInt(2);
    String token = "t" + random.nextInt(2);
    List<String> labels = random.nextInt(4) == 0 ? List.of(Graphs.truck(1).label()) : List.of();
    List<JobStep> steps =
        switch (random.nextInt(5)) {
          case 0 ->
              List.of(
                  new JobStep.Put(
                      new Job(name, token, 0, labels, false, Map.of("k", token), false)));
          case 1 ->
              List.of(
                  new JobStep.Check(name, token),
                  new JobStep.Edit(name, null, random.nextLong(), Map.of("n", name)));
          case 2 -> List.of(new JobStep.End(name, random.nextLong(100)));
          default -> List.of();
        };
    Commit commit = random.nextBoolean() ? ADD : Commit.of(new Change.Delete(Graphs.truck(1)));
    Author author = random.nextBoolean() ? new Author("ann", "") : Author.NONE;
    return Envelope.withPrefix(
        CommitCodec.encode(random.nextInt(3) == 0 ? Commit.of() : commit), author, steps);
  }

  private static Graph copyOf(Graph original) throws IOException {
    var saved = new ByteArrayOutputStream();
    original.checkpoint(false).writeTo(Channels.newChannel(saved));
    return Graph.read(
        Channels.newChannel(new ByteArrayInputStream(saved.toByteArray())), GraphOptions.DEFAULT);
  }

  private void start(String token, String... labels) {
    apply(
        steps(
            new JobStep.Check("j", Job.NO_TOKEN),
            new JobStep.Put(
                new Job("j", token, 0, List.of(labels), false, Map.of("k", "é\""), false))));
  }

  private static List<JobStep> move(String token, long from) {
    return List.of(
        new JobStep.Check("j", token, from), new JobStep.Edit("j", null, from + 1, Map.of()));
  }

  private static Commit steps(JobStep... steps) {
    return Commit.of().withJobSteps(List.of(steps));
  }

  private static Change cypher(String text) {
    return new Change.Cypher(new Member(text));
  }

  private Outcome apply(Commit commit) {
    Applied applied = graph.apply(0, List.of(CommitCodec.encode(commit)));
    Stream.ofNullable(applied.block()).forEach(blocks::add);
    return applied.outcomes().getFirst();
  }

  private Graph replica() {
    Graph replica = new Graph();
    blocks.forEach(replica::replay);
    return replica;
  }

  private Job only() {
    assertThat(graph.jobs().all()).hasSize(1);
    return graph.jobs().all().iterator().next();
  }

  private static void assertStale(Outcome outcome) {
    assertThat(outcome)
        .isInstanceOfSatisfying(
            Failure.class, failure -> assertThat(JobStep.isRefusal(failure)).isTrue());
  }
}
