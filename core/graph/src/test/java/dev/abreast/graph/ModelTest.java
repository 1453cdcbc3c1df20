package dev.abreast.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.cypher.value.Equality;
import dev.abreast.graph.memory.Scale;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.Failure;
import dev.abreast.model.Guard;
import dev.abreast.model.Outcome;
import dev.abreast.model.RetryKey;
import dev.abreast.model.VertexId;
import dev.abreast.oracle.NaiveGraph;
import dev.abreast.oracle.NaiveStore;
import dev.abreast.oracle.RandomCommits;
import dev.abreast.oracle.Seeds;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs random commits through the naive store, two voters and a replica. One voter keeps a short
 * history and is often restarted from a checkpoint, so its handles and layout drift from the
 * other's. With odd seeds, the first half runs at the first feature level. {@code -Dseeds=N} runs
 * more seeds.
 */
class ModelTest {
  private static final GraphOptions SHORT_HISTORY =
      new GraphOptions(300, Scale.of(1 << 20, 16 << 10));
  private static final Name LABEL = Name.of("A");
  private static final List<Name> INDEXED = List.of(Name.of("n"), Name.of("m"), Name.of("l"));

  private final NaiveStore model = new NaiveStore();

  /** Gets each revision's effects, as a consumer of the change feed would. */
  private final NaiveStore mirror = new NaiveStore();

  private final Graph voter = new Graph(GraphOptions.DEFAULT, FeatureLevel.ONE);
  private final Graph replica = new Graph(SHORT_HISTORY, FeatureLevel.ONE);
  private Graph restarted = new Graph(SHORT_HISTORY, FeatureLevel.ONE);
  private final List<Commit> sent = new ArrayList<>();
  private long timeMillis = 1_000_000;

  static LongStream seeds() {
    return Seeds.of(6);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void smallGraphsAgreeWithTheModel(long seed) throws IOException {
    RandomCommits commits = new RandomCommits(seed);
    applyEntry(List.of(commits.population(timeMillis)));
    run(seed, 500, commits::next);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void graphsWithHubsAgreeWithTheModel(long seed) throws IOException {
    HubCommits commits = new HubCommits(seed, seed % 3 == 0 ? 3000 : 300);
    run(seed, 50, _ -> commits.next());
  }

  private void run(long seed, int entries, Function<NaiveGraph, Commit> commits)
      throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    for (int entry = 0; entry < entries; entry++) {
      if (entry == (seed % 2 == 0 ? 0 : entries / 2)) {
        List.of(voter, restarted).forEach(graph -> graph.raiseLevel(FeatureLevel.NEWEST));
      }
      Checkpoint checkpoint = random.nextInt(20) == 0 ? restarted.checkpoint(true) : null;
      timeMillis += random.nextInt(100);
      List<Commit> batch = new ArrayList<>();
      for (int i = random.nextInt(5); i > 0; i--) {
        batch.add(withRetries(withEchoes(commits.apply(model.newest()), batch, random), random));
      }
      applyEntry(batch);
      if (checkpoint != null) {
        // Written only now, so it must find the old values of what that entry changed.
        Graph loaded = Graphs.load(Graphs.bytes(checkpoint), SHORT_HISTORY);
        loaded.apply(timeMillis, encode(batch));
        restarted.close();
        restarted = loaded;
      }
      for (Graph graph : List.of(voter, replica, restarted)) {
        assertThat(graph.head()).isEqualTo(voter.head());
        assertThat(graph.logicalBytes()).isEqualTo(voter.logicalBytes());
        if (random.nextInt(8) == 0) {
          graph.buildIndex(
              IndexDefinition.ofValues(LABEL, INDEXED.get(random.nextInt(INDEXED.size()))));
        }
        graph.reclaimMemory();
        checkSomeRevisions(graph, random);
      }
    }
    assertThat(voter.stats().vertices()).isEqualTo(model.newest().vertices().size());
    assertThat(restarted.stats().edges()).isEqualTo(model.newest().edges().size());
    List.of(voter, replica, restarted).forEach(Graph::close);
  }

  /** Adds steps that concern what this entry has just made or removed, and no reader has seen. */
  private static Commit withEchoes(Commit commit, List<Commit> entry, SplittableRandom random) {
    List<Guard> guards = new ArrayList<>(commit.guards());
    List<Change> changes = new ArrayList<>(commit.changes());
    List<Change> recent = new ArrayList<>(changes);
    entry.forEach(earlier -> recent.addAll(earlier.changes()));
    for (int i = recent.isEmpty() ? 0 : random.nextInt(-3, 4); i > 0; i--) {
      Change earlier = recent.get(random.nextInt(recent.size()));
      Change undoing =
          switch (earlier) {
            case Change.Put put -> new Change.Delete(put.vertex());
            case Change.Link(EdgeId edge, _) ->
                new Change.Unlink(new EdgePattern(edge.from(), edge.type(), edge.to(), edge.key()));
            case Change.Delete _, Change.Unlink _, Change.Cypher _ -> earlier;
          };
      if (undoing instanceof Change.Unlink unlink && random.nextInt(6) == 0) {
        guards.add(new Guard.Absent(unlink.edges()));
      }
      changes.addAll(random.nextBoolean() ? List.of(undoing, undoing) : List.of(undoing, earlier));
    }
    return new Commit(guards, changes);
  }

  private Commit withRetries(Commit commit, SplittableRandom random) {
    if (!sent.isEmpty() && random.nextInt(10) == 0) {
      return sent.get(random.nextInt(sent.size()));
    }
    sent.add(commit.withRetryKey(new RetryKey("w" + random.nextInt(3), random.nextLong())));
    return random.nextBoolean() ? commit : sent.getLast();
  }

  private void applyEntry(List<Commit> batch) {
    Applied applied = voter.apply(timeMillis, encode(batch));
    for (int i = 0; i < batch.size(); i++) {
      assertThat(withoutMessage(applied.outcomes().get(i)))
          .as("the outcome of %s", batch.get(i))
          .isEqualTo(withoutMessage(model.apply(timeMillis, batch.get(i))));
    }
    Applied again = restarted.apply(timeMillis, encode(batch));
    assertThat(again.outcomes()).isEqualTo(applied.outcomes());
    if (applied.block() != null) {
      assertThat(again.block().bytes()).isEqualTo(applied.block().bytes());
      replica.replay(Block.of(applied.block().bytes().clone()));
      for (long next = mirror.newest().revision() + 1; next <= voter.revision(); next++) {
        mirror.apply(timeMillis, new Commit(List.of(), effectsOf(next, batch, applied)));
        assertThat(mirror.newest()).isEqualTo(model.at(next));
      }
    }
  }

  /** Freeing a name may cut history short. The commit's own changes then stand in. */
  private List<Change> effectsOf(long revision, List<Commit> batch, Applied applied) {
    return revision > voter.oldestRevision()
        ? voter.effectsOf(revision)
        : batch.get(applied.outcomes().indexOf(new Committed(revision, timeMillis))).changes();
  }

  private void checkSomeRevisions(Graph graph, SplittableRandom random) {
    long from = random.nextLong(graph.oldestRevision(), graph.revision() + 1);
    long to = random.nextBoolean() ? graph.revision() : random.nextLong(from, graph.revision() + 1);
    Snapshot snapshot = graph.pin(random.nextBoolean() ? from : to);
    NaiveGraph expected = model.at(snapshot.revision());
    assertThat(Graphs.contents(snapshot)).isEqualTo(expected);
    TouchCheck.check(graph, model.at(from), model.at(to));
    checkCursorProperties(snapshot);
    for (Name property : INDEXED) {
      if (snapshot.indexes().has(IndexDefinition.ofValues(LABEL, property))) {
        for (Object value : List.of(1L, 2.0, -0.0, "a", Double.NaN, List.of(1.0), List.of())) {
          checkIndex(snapshot, expected, property, value);
        }
      }
    }
  }

  private static void checkCursorProperties(Snapshot snapshot) {
    Cursor cursor = new Cursor();
    for (int vertex : Graphs.vertices(snapshot.vertices(null, cursor))) {
      for (Direction direction : Direction.values()) {
        for (snapshot.edges(vertex, null, direction, cursor).prefetchVertices(); cursor.next(); ) {
          snapshot
              .edgeProperties(cursor.edge())
              .forEach(
                  (name, value) -> assertThat(cursor.edgeProperty(Name.of(name))).isEqualTo(value));
        }
      }
    }
  }

  private static void checkIndex(
      Snapshot snapshot, NaiveGraph expected, Name property, Object value) {
    List<VertexId> holders = new ArrayList<>();
    expected
        .vertices()
        .forEach((id, properties) -> {
          if (id.label().equals(LABEL.text())
              && Boolean.TRUE.equals(Equality.equal(properties.get(property.text()), value))) {
            holders.add(id);
          }
        });
    assertThat(
            Graphs.vertices(
                snapshot
                    .indexes()
                    .verticesWith(IndexDefinition.ofValues(LABEL, property), value, new Cursor())))
        .map(snapshot::vertexId)
        .hasSameSizeAs(holders)
        .containsAll(holders);
  }

  private static List<byte[]> encode(List<Commit> batch) {
    return batch.stream().map(CommitCodec::encode).toList();
  }

  private static Outcome withoutMessage(Outcome outcome) {
    return outcome instanceof Failure failure
        ? new Failure(failure.code(), "", failure.index(), failure.revision(), Failure.NONE)
        : outcome;
  }
}
