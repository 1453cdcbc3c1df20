package dev.abreast.graph;

import static dev.abreast.graph.Graphs.truck;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.oracle.NaiveGraph;
import dev.abreast.oracle.NaiveStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Real threads read while the writer overwrites and reuses memory under them. A read must give the
 * right answer or {@code compacted}. {@code -Dabreast.seeds=N} runs longer.
 */
class RaceTest {
  private static final int READERS = 4;
  private static final long SCALE = Math.max(1, Long.getLong("abreast.seeds", 6) / 6);
  private static final int WINDOW = 20_000;
  private static final VertexId DEPOT = new VertexId("Depot", 0);
  private static final Name TRUCK = Name.of("Truck");
  private static final Name AT = Name.of("AT");
  private static final Name NUMBER = Name.of("number");

  private final LongAdder goodReads = new LongAdder();

  private interface Read {
    void run() throws Exception;
  }

  @Test
  void readersSeeTheModelAtEveryRevisionTheyPin() throws Exception {
    NaiveStore model = new NaiveStore();
    HubCommits generator = new HubCommits(1, 200);
    List<Commit> commits = Stream.generate(generator::next).limit(1500).toList();
    commits.forEach(commit -> model.apply(0, commit));
    for (int round = 0; round < 8 * SCALE; round++) {
      Graph graph = new Graph(new GraphOptions(60_000, 64 << 10 << round % 8));
      race(
          () -> {
            commits.forEach(commit -> graph.apply(0, commit));
            graph.close();
          },
          () -> {
            Snapshot snapshot = pinAny(graph);
            NaiveGraph expected = model.at(snapshot.revision());
            assertThat(Graphs.contents(snapshot)).isEqualTo(expected);
            TouchCheck.check(graph, model.at(Math.max(0, expected.revision() - 1)), expected);
          });
    }
  }

  @Test
  void lookUpsAreRightWhileVerticesComeAndGo() throws Exception {
    Graph graph = new Graph(new GraphOptions(60_000, 256 << 10));
    race(
        () -> write(graph, 400_000 * SCALE, RaceTest::slide),
        () -> {
          if (!graph.pinNewest().indexes().has(IndexDefinition.ofValues(TRUCK, NUMBER))) {
            graph.buildIndex(IndexDefinition.ofValues(TRUCK, NUMBER));
          }
          for (int i = 0; i < 100; i++) {
            checkSlide(pinAny(graph));
          }
        });
  }

  @Test
  void aCheckpointHoldsOneRevisionWhileCommitsGoOn() throws Exception {
    Graph graph = new Graph(new GraphOptions(0, 0));
    race(
        () -> write(graph, 300_000 * SCALE, RaceTest::slide),
        () -> {
          Checkpoint checkpoint = graph.checkpoint(true);
          try (Graph loaded = Graphs.load(Graphs.bytes(checkpoint), GraphOptions.DEFAULT)) {
            long revision = checkpoint.head().revision();
            NaiveGraph contents = Graphs.contents(loaded.pin(revision));
            assertThat(contents.edges()).hasSize((int) Math.min(revision, WINDOW));
            for (long id = Math.max(1, revision - WINDOW + 1); id <= revision; id++) {
              assertThat(contents.vertices().get(truck(id))).containsEntry("number", id);
            }
            checkSlide(loaded.pinNewest());
          }
        });
  }

  @Test
  void readersAndCheckpointsSeeValuesWholeWhileCompactionMovesThem() throws Exception {
    Graph graph = new Graph(new GraphOptions(60_000, 4 << 20));
    int count = 3000;
    LongFunction<String> text = id -> Long.toString(id).repeat(4000).substring(0, 4000);
    LongStream.range(0, count).forEach(id -> graph.apply(0, Commit.of(Graphs.put(truck(id)))));
    race(
        () -> {
          // Each round fills pages, and leaves an eighth of them in use.
          for (int round = 0; round < 12 * SCALE; round++) {
            for (long id = 0; id < 2L * count; id++) {
              String value = id < count || (id + round) % 8 == 0 ? text.apply(id % count) : null;
              graph.apply(0, Commit.of(Graphs.put(truck(id % count), "text", value)));
            }
            assertThat(graph.hasMemoryToReclaim()).isTrue();
            while (graph.reclaimMemory()) {
              Thread.onSpinWait();
            }
          }
        },
        () -> {
          boolean isCopy = ThreadLocalRandom.current().nextInt(50) == 0;
          try (Graph copy = isCopy ? copyOf(graph) : null) {
            Snapshot snapshot = (isCopy ? copy : graph).pinNewest();
            for (long id = 0; id < count; id++) {
              Object value = Graphs.property(snapshot, truck(id), "text");
              assertThat(value == null || value.equals(text.apply(id))).isTrue();
            }
          }
        });
  }

  @Test
  void theEffectsOfARevisionAtTheEdgeOfHistoryAreWholeOrRefused() throws Exception {
    Graph graph = new Graph(new GraphOptions(10, 1 << 20));
    graph.apply(0, Commit.of(Graphs.put(DEPOT)));
    AtomicLong unlinked = new AtomicLong(1);
    race(
        () -> {
          for (long round = 1; round <= 50_000 * SCALE; round++) {
            long time = round * 100;
            graph.apply(time, Commit.of(visit(DEPOT, "k" + round)));
            graph.apply(time, Commit.of(new Change.Unlink(new EdgePattern(DEPOT, "AT", DEPOT))));
            unlinked.set(graph.revision());
            // The edge's cell is now freed, and given to an edge of a vertex that is new.
            graph.apply(time + 50, Commit.of(Graphs.put(truck(round))));
            graph.apply(time + 50, Commit.of(visit(truck(round), "k")));
            graph.apply(time + 50, Commit.of(new Change.Delete(truck(round))));
          }
          // One that stays in history, so that some read is sure to succeed.
          graph.apply(0, Commit.of(visit(DEPOT, "last")));
          assertThat(graph.effectsOf(graph.revision())).hasSize(1);
          goodReads.increment();
        },
        () -> assertThat(graph.effectsOf(unlinked.get())).hasSize(1));
  }

  private static Change visit(VertexId from, String key) {
    return new Change.Link(new EdgeId(from, "AT", DEPOT, key), Update.NONE);
  }

  private static Graph copyOf(Graph graph) throws IOException {
    return Graphs.load(Graphs.bytes(graph.checkpoint(false)), GraphOptions.DEFAULT);
  }

  /** After revision r, the trucks from r - WINDOW + 1 to r exist, and are at the depot. */
  private static Commit slide(long revision) {
    return Commit.of(
        Graphs.put(DEPOT, "revision", revision),
        Graphs.put(DEPOT, "padding", "x".repeat((int) (revision % 400))),
        Graphs.put(truck(revision), "number", revision),
        Graphs.link(truck(revision), "AT", DEPOT),
        new Change.Unlink(new EdgePattern(truck(revision - WINDOW), "AT", null)),
        new Change.Delete(truck(revision - WINDOW)));
  }

  private static void checkSlide(Snapshot snapshot) {
    long revision = snapshot.revision();
    if (revision == 0) {
      return;
    }
    assertThat(Graphs.property(snapshot, DEPOT, "revision")).isEqualTo(revision);
    assertThat(Graphs.property(snapshot, DEPOT, "padding"))
        .isEqualTo("x".repeat((int) (revision % 400)));
    ThreadLocalRandom random = ThreadLocalRandom.current();
    long id = revision - random.nextLong(3) * (WINDOW / 2) + random.nextInt(-20, 20);
    int truck = Graphs.find(snapshot, truck(id));
    boolean exists = id > 0 && id <= revision && id > revision - WINDOW;
    assertThat(truck != Snapshot.NONE).as("truck %d at %d", id, revision).isEqualTo(exists);
    Cursor cursor = new Cursor();
    if (exists) {
      assertThat(snapshot.vertexProperty(truck, NUMBER)).isEqualTo(id);
      assertThat(Graphs.vertices(snapshot.edges(truck, AT, Direction.OUT, cursor)))
          .containsExactly(Graphs.find(snapshot, DEPOT));
    }
    if (snapshot.indexes().has(IndexDefinition.ofValues(TRUCK, NUMBER))) {
      assertThat(
              Graphs.vertices(
                  snapshot
                      .indexes()
                      .verticesWith(IndexDefinition.ofValues(TRUCK, NUMBER), id, cursor)))
          .isEqualTo(exists ? List.of(truck) : List.of());
    }
    if (random.nextInt(100) == 0) {
      snapshot.edges(Graphs.find(snapshot, DEPOT), AT, Direction.IN, cursor);
      assertThat(Graphs.vertices(cursor)).hasSize((int) Math.min(revision, WINDOW));
    }
  }

  private static void write(Graph graph, long revisions, LongFunction<Commit> commits) {
    for (long revision = 1; revision <= revisions; revision++) {
      graph.apply(0, commits.apply(revision));
    }
  }

  /** Often the oldest revision, which is about to go, or the newest, which is being overwritten. */
  private static Snapshot pinAny(Graph graph) {
    long oldest = graph.oldestRevision();
    long newest = graph.revision();
    ThreadLocalRandom random = ThreadLocalRandom.current();
    return graph.pin(
        oldest > newest
            ? newest
            : Math.clamp(
                random.nextLong(2 * oldest - newest, 2 * newest - oldest + 1), oldest, newest));
  }

  private void race(Runnable writer, Read read) throws Exception {
    AtomicBoolean isWriting = new AtomicBoolean(true);
    List<Future<?>> readers = new ArrayList<>();
    try (ExecutorService threads = Executors.newFixedThreadPool(READERS)) {
      for (int i = 0; i < READERS; i++) {
        readers.add(threads.submit(() -> readWhile(isWriting, read)));
      }
      try {
        writer.run();
      } finally {
        isWriting.set(false);
      }
    }
    for (Future<?> reader : readers) {
      reader.get();
    }
    assertThat(goodReads.sum()).isPositive();
  }

  private Void readWhile(AtomicBoolean isWriting, Read read) throws Exception {
    do {
      try {
        read.run();
        goodReads.increment();
      } catch (AbreastException e) {
        assertThat(e.code()).isEqualTo(ErrorCode.COMPACTED);
      }
    } while (isWriting.get());
    return null;
  }
}
