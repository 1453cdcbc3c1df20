package dev.abreast.graph;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.abreast.graph.bulk.BuiltGraph;
import dev.abreast.graph.bulk.BulkLoad;
import dev.abreast.graph.bulk.Resources;
import dev.abreast.graph.bulk.Spill;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.memory.Scale;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Outcome;
import dev.abreast.model.VertexId;
import dev.abreast.oracle.RandomCommits;
import dev.abreast.oracle.Seeds;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Builds random graphs both by commits and by sorting, and then gives both the same further
 * commits. The sizes of pieces and runs, and the number of tasks, are random too.
 */
class BulkLoadTest {
  private static final long TIME = 1_000_000;

  private final Graph committed = new Graph();

  /** The changes that {@link #committed} has accepted. */
  private final List<Change> changes = new ArrayList<>();

  private SplittableRandom random = new SplittableRandom(1);

  static LongStream seeds() {
    return Seeds.of(6);
  }

  @AfterEach
  void close() {
    committed.close();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void smallGraphsWithEveryValueAndSeveralLabels(long seed) throws Exception {
    random = new SplittableRandom(seed);
    RandomCommits commits = new RandomCommits(seed, true).withSeveralLabels();
    Supplier<Commit> next = () -> commits.next(Graphs.contents(committed.pinNewest()));
    take(commits.population(TIME));
    IntStream.range(0, random.nextInt(300)).forEach(_ -> take(next.get()));
    compareAndGoOn(next, 200);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void graphsWithHubsAndLongValues(long seed) throws Exception {
    random = new SplittableRandom(seed);
    HubCommits commits = new HubCommits(seed, seed % 3 == 0 ? Scale.of(6000, 600) : 300);
    IntStream.range(0, 50).forEach(_ -> take(commits.next()));
    compareAndGoOn(commits::next, 50);
  }

  @Test
  void deepTreesEmptyAgain() throws Exception {
    VertexId hub = new VertexId("Hub", 0);
    int count = Scale.of(40_000, 2000);
    take(Commit.of(Graphs.put(hub)));
    take(Graphs.commitOf(count, i -> Graphs.put(Graphs.truck(i))));
    take(Graphs.commitOf(count, i -> Graphs.link(Graphs.truck(i * 7919L % count), "R", hub)));
    var next = IntStream.range(0, 4).iterator();
    compareAndGoOn(
        () -> {
          int rest = next.nextInt();
          return Graphs.commitOf(count / 4, i -> new Change.Delete(Graphs.truck(4L * i + rest)));
        },
        4);
  }

  @Test
  void namesThatCanBeFreedAreCounted() throws Exception {
    int count = Scale.of(1500, 100);
    take(Graphs.commitOf(count, i -> Graphs.put(new VertexId("L" + i, 0), "p" + i, 1L)));
    take(Graphs.commitOf(count, i -> Graphs.put(Graphs.truck(0), "p" + i, "x")));
    take(Graphs.commitOf(count, i -> Graphs.link(Graphs.truck(0), "T" + i, Graphs.truck(0))));
    take(Commit.of(Graphs.put(Graphs.truck(0), "gone", 1L)));
    take(Commit.of(Graphs.put(Graphs.truck(0), "gone", null)));
    var next = IntStream.range(0, 2).iterator();
    compareAndGoOn(
        () ->
            next.nextInt() == 0
                ? Commit.of(new Change.Delete(Graphs.truck(0)))
                : Graphs.commitOf(count, i -> new Change.Delete(new VertexId("L" + i, 0))),
        2);
  }

  @Test
  void noChangesMakeAnEmptyGraph() throws Exception {
    compareAndGoOn(() -> Commit.of(Graphs.put(Graphs.truck(1))), 1);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theFirstRefusalIsThatOfACommit(long seed) {
    random = new SplittableRandom(seed);
    VertexId late = new VertexId(random.nextBoolean() ? "A" : "Late", "late");
    List<List<Change>> faults =
        List.of(
            List.of(Graphs.link(late, "R", late), Graphs.put(late)),
            List.of(Graphs.put(Graphs.truck(1)), Graphs.link(Graphs.truck(1), "R", late)),
            List.of(Graphs.link(new VertexId("Nowhere", 1), "R", late)),
            List.of(Graphs.put(Graphs.truck(2), "n", "x"), Graphs.add(Graphs.truck(2), "n", 1L)),
            List.of(
                Graphs.add(Graphs.truck(3), "n", Long.MAX_VALUE),
                Graphs.add(Graphs.truck(3), "n", 1L)));
    HubCommits commits = new HubCommits(seed, 100);
    IntStream.range(0, 20).forEach(_ -> take(commits.next()));
    List<Change> accepted = List.copyOf(changes);
    for (int round = 0; round < 10; round++) {
      changes.clear();
      changes.addAll(accepted);
      for (int i = 0; i < 2; i++) {
        changes.addAll(random.nextInt(changes.size() + 1), faults.get(random.nextInt(5)));
      }
      try (var empty = new Graph()) {
        Failure expected = (Failure) empty.apply(TIME, new Commit(List.of(), changes));
        BulkLoad.Refused refused = catchThrowableOfType(BulkLoad.Refused.class, this::sort);
        assertThat(refused.change()).isEqualTo(expected.index());
        assertThat(refused.failure().code()).isEqualTo(expected.code());
        assertThat(refused.failure().message()).isEqualTo(expected.message());
      }
    }
  }

  @Test
  void propertiesThatGrowTooLongAreRefused() {
    String text = "x".repeat(9 << 20);
    changes.add(Graphs.put(Graphs.truck(1), "a", text));
    changes.add(Graphs.put(Graphs.truck(1), "b", text));
    changes.add(Graphs.put(Graphs.truck(1), "a", null));
    BulkLoad.Refused refused = catchThrowableOfType(BulkLoad.Refused.class, this::sort);
    assertThat(refused.change()).isEqualTo(1);
    assertThat(refused.failure().code()).isEqualTo(ErrorCode.TOO_LARGE);
  }

  /** Applies the puts and links of a commit, and keeps them if they are accepted. */
  private void take(Commit commit) {
    List<Change> sortable = commit.changes().stream().filter(BulkLoad::takes).toList();
    if (committed.apply(TIME, new Commit(List.of(), sortable)) instanceof Committed) {
      changes.addAll(sortable);
    }
  }

  private void compareAndGoOn(Supplier<Commit> commits, int count) throws Exception {
    try (Graph sorted = sort()) {
      assertAlike(sorted);
      for (int i = 0; i < count; i++) {
        Commit commit = commits.get();
        assertThat(gist(sorted.apply(TIME, commit))).isEqualTo(gist(committed.apply(TIME, commit)));
        assertThat(sorted.logicalBytes()).isEqualTo(committed.logicalBytes());
      }
      assertAlike(sorted);
    }
  }

  private static Object gist(Outcome outcome) {
    return outcome instanceof Failure failure ? List.of(failure.code(), failure.index()) : true;
  }

  private void assertAlike(Graph sorted) {
    var expected = Graphs.contents(committed.pinNewest());
    Snapshot snapshot = sorted.pinNewest();
    var actual = Graphs.contents(snapshot);
    assertThat(actual.vertices()).isEqualTo(expected.vertices());
    assertThat(actual.edges()).isEqualTo(expected.edges());
    for (VertexId vertex : expected.vertices().keySet()) {
      assertThat(snapshot.vertex(Graphs.find(snapshot, vertex)).otherLabels())
          .isEqualTo(otherLabels(committed.pinNewest(), vertex));
    }
    assertThat(sorted.stats().vertices()).isEqualTo(expected.vertices().size());
    assertThat(sorted.stats().edges()).isEqualTo(expected.edges().size());
    assertThat(sorted.logicalBytes()).isEqualTo(committed.logicalBytes());
  }

  private static List<String> otherLabels(Snapshot snapshot, VertexId vertex) {
    return snapshot.vertex(Graphs.find(snapshot, vertex)).otherLabels();
  }

  private Graph sort() throws IOException, BulkLoad.Refused {
    var resources =
        new Resources(
            ForkJoinPool.commonPool(),
            1 + random.nextInt(20),
            (1 + changes.size()) << random.nextInt(7),
            HeapSpill::new,
            (_, _) -> () -> {});
    try (var load = new BulkLoad(resources)) {
      for (int from = 0, to; from < changes.size(); from = to) {
        to = Math.min(changes.size(), from + 1 + random.nextInt(1 << random.nextInt(10)));
        load.add(load.prepare(changes.subList(from, to)));
      }
      BuiltGraph built = load.build(TIME);
      var out = new ByteArrayOutputStream();
      built.writeTo(Channels.newChannel(out));
      return Graphs.load(out.toByteArray(), GraphOptions.DEFAULT);
    }
  }

  private static final class HeapSpill implements Spill {
    private final Bytes stored = new Bytes();

    @Override
    public synchronized long write(Bytes bytes) {
      return (long) stored.write(bytes).length - bytes.length;
    }

    @Override
    public synchronized Bytes read(long address, int length, Bytes out) {
      return out.write(stored.data, (int) address, (int) address + length);
    }

    @Override
    public synchronized void close() {
      stored.wrap(new byte[0]);
    }
  }
}
