package dev.abreast.graph;

import static dev.abreast.graph.Graphs.put;
import static dev.abreast.graph.Graphs.truck;
import static dev.abreast.graph.Graphs.vertices;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.graph.IndexDefinition.Field;
import dev.abreast.graph.index.Indexes;
import dev.abreast.graph.memory.Hashes;
import dev.abreast.graph.memory.Scale;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.EdgeId;
import dev.abreast.model.Ranks;
import dev.abreast.model.Update;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IndexTest {
  private static final Name TRUCK = Name.of("Truck");
  private static final Name X = Name.of("x");
  private static final Name Y = Name.of("y");
  private static final IndexDefinition BY_X = IndexDefinition.ofOrder(TRUCK, X);
  private static final IndexDefinition BY_ID = IndexDefinition.ofOrder(TRUCK, null);
  private static final IndexDefinition BOXES =
      new IndexDefinition(TRUCK, List.of(new Field(X, Axis.RANK), new Field(Y, Axis.RANK)));

  private Graph graph = new Graph();
  private final Cursor cursor = new Cursor();

  @AfterEach
  void close() {
    graph.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void indexesThatAreBuiltAmidCommitsAnswerAtEachRevision(int seed) {
    Random random = new Random(seed);
    commit(6000, i -> put(truck(i), "x", value(random)));
    commit(5000, i -> put(truck(i), "y", value(random)));
    List<Snapshot> snapshots = new ArrayList<>();
    for (int round = 0; snapshots.size() < 12; round++) {
      List<IndexDefinition> all = List.of(BY_X, BY_ID, BOXES);
      if (all.stream().filter(graph::buildIndex).count() == all.size()) {
        snapshots.add(graph.pinNewest());
      }
      int first = 400 * round;
      commit(
          snapshots.isEmpty() ? 20 : 1000,
          i ->
              i % 3 == 0
                  ? new Change.Delete(truck((first + i / 3) % 7000))
                  : put(truck(random.nextInt(7000)), i % 2 == 0 ? "x" : "y", value(random)));
    }
    for (Snapshot at : snapshots) {
      checkOrder(at, BY_X, interval(random));
      checkOrder(at, BY_X, Interval.ALL);
      checkOrder(at, BY_ID, interval(random));
      checkBox(at, new Interval.Box(interval(random), interval(random)));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void soDoThoseOfEdgesAndOfElements(int seed) {
    Random random = new Random(seed);
    Name tows = Name.of("TOWS");
    var ofEdges = IndexDefinition.ofEdges(tows, X);
    var ofElements = IndexDefinition.ofValues(TRUCK, Y, Terms.ELEMENTS);
    IntFunction<Change> list =
        i -> put(truck(i), "y", random.longs(random.nextInt(3), 0, 50).boxed().toList());
    IntFunction<Change> edge =
        i ->
            new Change.Link(
                new EdgeId(
                    truck(i % 2 == 0 ? 0 : random.nextInt(3000)),
                    "TOWS",
                    truck(random.nextInt(3000)),
                    i % 3 == 0 ? "k" : ""),
                Update.setting(Map.of("x", random.nextLong(50))));
    commit(3000, list);
    commit(12_000, edge);
    List<Snapshot> snapshots = new ArrayList<>();
    while (snapshots.size() < 6) {
      if (Stream.of(ofEdges, ofElements).filter(graph::buildIndex).count() == 2) {
        snapshots.add(graph.pinNewest());
      }
      int gone = 1 + random.nextInt(2999);
      commit(
          8,
          i ->
              i < 4
                  ? edge.apply(i)
                  : i == 4
                      ? new Change.Delete(truck(gone))
                      : list.apply(i == 5 ? gone : random.nextInt(3000)));
    }
    for (Snapshot at : snapshots) {
      Long value = random.nextLong(50);
      List<Long> edges = new ArrayList<>();
      for (int vertex : all(at)) {
        for (at.edges(vertex, tows, Direction.OUT, cursor); cursor.next(); ) {
          edges.add(cursor.edge());
        }
      }
      List<Long> found =
          LongStream.generate(at.indexes().edgesWith(ofEdges, value))
              .takeWhile(each -> each != IndexLookups.NO_EDGE)
              .boxed()
              .toList();
      Predicate<Long> hasValue = each -> value.equals(at.edgeProperty(each, X));
      assertThat(found).allMatch(at::hasEdge);
      assertThat(found.stream().filter(hasValue).sorted())
          .containsExactlyElementsOf(edges.stream().filter(hasValue).sorted().toList());
      List<Integer> holding =
          all(at).stream()
              .filter(v -> at.vertexProperty(v, Y) instanceof List<?> y && y.contains(value))
              .toList();
      assertThat(vertices(at.indexes().verticesWith(ofElements, value, cursor)))
          .containsExactlyInAnyOrderElementsOf(holding);
    }
  }

  @Test
  void oneLongKeyDoesNotWidenTheOtherPages() {
    commit(50_000, i -> put(truck(i), "x", i == 0 ? "a".repeat(128) : "b" + i));
    long before = graph.stats().memoryBytes();
    build(BY_X);
    assertThat(graph.stats().memoryBytes() - before).isLessThan(50_000L * Scale.of(40, 130));
    assertThat(
            vertices(graph.pinNewest().indexes().verticesWithin(BY_X, Interval.ALL, false, cursor)))
        .hasSize(50_000);
  }

  @Test
  void anIndexThatOutgrowsTheMemoryIsGivenUpAndFreed() {
    graph.close();
    graph = new Graph(new GraphOptions(0, 0, 1));
    String wide = "東".repeat(100);
    commit(130_000, i -> put(truck(i), "x", wide + i));
    assertThatThrownBy(() -> build(BY_X)).hasMessageContaining("no memory");
    assertThat(graph.stats().indexes()).isZero();

    while (graph.reclaimMemory()) {}
    build(BY_ID);
    assertThat(graph.pinNewest().indexes().has(BY_ID)).isTrue();
  }

  @Test
  void hugeNumbersAndListsChosenToCollideHashApart() {
    Set<Long> hashes = new HashSet<>();
    for (long i = 1; i <= 1000; i++) {
      hashes.add(Keys.hashOfValue(1e30 * i));
      // These two fold to one hash, for whoever knows the seed.
      long second = -(Hashes.combine(2, i) + 1) * 0x9E3779B97F4A7C15L;
      assertThat(Keys.hashOfValue(List.of(i, second), 0)).isZero();
      hashes.add(Keys.hashOfValue(List.of(i, second), 7));
    }
    assertThat(hashes).hasSize(2000);
  }

  /** Else a console that may store its own key could get another tenant's prefix in an index. */
  @Test
  void aListOfCharactersHashesApartFromTheirText() {
    assertThat(Keys.hashOfValue(List.of(97L, 98L), 7)).isNotEqualTo(Keys.hashOfValue("ab", 7));
  }

  @Test
  void aValueOfOneTypeHashesApartFromThoseOfAnother() {
    List<Object> values =
        List.of(
            0L, Map.of("fee", 1L), 1.5, Double.doubleToLongBits(1.5), true, Keys.hashOfValue(true));
    assertThat(values.stream().map(value -> Keys.hashOfValue(value, 7))).doesNotHaveDuplicates();
    assertThat(values.stream().map(value -> Keys.hashOfValue(List.of(value), 7)))
        .doesNotHaveDuplicates();
  }

  @Test
  void aRevisionNeedsNoIndexOnAPropertyThatCameLater() {
    IndexDefinition byFee = IndexDefinition.ofValues(Name.of("Truck"), Name.of("fee"));
    graph.apply(0, Commit.of(Graphs.put(Graphs.truck(1))));
    IndexLookups before = graph.pinNewest().indexes();
    assertThat(before.has(byFee)).isTrue();
    graph.apply(0, Commit.of(Graphs.put(Graphs.truck(1), "fee", 1L)));
    assertThat(before.verticesWith(byFee, 1L, new Cursor()).next()).isFalse();
  }

  @Test
  void aBoxCostsWhatItHoldsWhateverItsUnits() {
    long epoch = 1_800_000_000_000_000L;
    commit(40_000, i -> put(truck(i), "x", epoch + i % 200));
    commit(40_000, i -> put(truck(i), "y", Math.floor(i / 200.0) / 1e6));
    build(BOXES);
    var box = new Interval.Box(between(epoch + 95.0, epoch + 104.0), between(95e-6, 104e-6));

    assertThat(vertices(graph.pinNewest().indexes().verticesIn(BOXES, List.of(box, box), cursor)))
        .doesNotHaveDuplicates()
        .hasSizeBetween(100, 300);
  }

  @Test
  void aBoxIndexIsReplacedOnceTheVerticesHaveMovedAway() {
    commit(10_000, i -> put(truck(i), "x", (long) i % 100));
    commit(10_000, i -> put(truck(i), "y", (long) i / 100));
    build(BOXES);
    assertThat(graph.tidyIndexes(1)).isEmpty();
    commit(10_000, i -> put(truck(i), "x", 1000L + i % 100));
    commit(10_000, i -> put(truck(i), "y", 1000L + i / 100));
    var boxes = List.of(new Interval.Box(between(1050, 1059), between(1050, 1059)));
    assertThat(vertices(graph.pinNewest().indexes().verticesIn(BOXES, boxes, cursor)))
        .hasSize(10_000);

    assertThat(graph.tidyIndexes(2)).containsExactly(BOXES);
    build(BOXES);

    assertThat(vertices(graph.pinNewest().indexes().verticesIn(BOXES, boxes, cursor)))
        .hasSizeBetween(100, 300);
    graph.tidyIndexes(2 + Indexes.UNWANTED_MILLIS);
    assertThat(graph.stats().indexes()).isEqualTo(1);
  }

  @Test
  void anIdleIndexIsDroppedAndAWalkThatWasPutAsideEnds() {
    commit(50_000, i -> put(truck(i), "x", (long) i));
    build(BY_X);
    build(BY_ID);
    Snapshot at = graph.pinNewest();
    assertThat(at.indexes().verticesWithin(BY_X, Interval.ALL, false, cursor).next()).isTrue();
    long bytes = graph.stats().memoryBytes();

    graph.tidyIndexes(0);
    assertThat(at.indexes().has(BY_ID)).isTrue();
    graph.tidyIndexes(Indexes.IDLE_MILLIS);
    while (graph.reclaimMemory()) {}

    assertThat(at.indexes().has(BY_X)).isFalse();
    assertThat(graph.stats().memoryBytes()).isLessThan(bytes);
    build(IndexDefinition.ofValues(TRUCK, X));
    assertThatThrownBy(() -> vertices(cursor)).hasMessageContaining("dropped");
    checkOrder(at, BY_ID, Interval.ALL);
  }

  @Test
  void aFullGraphGivesTheIdlestPlaceToANewIndex() {
    commit(Indexes.MAX_COUNT + 1, i -> put(truck(0), "p" + i, 1L));
    IntFunction<IndexDefinition> nth = i -> IndexDefinition.ofValues(TRUCK, Name.of("p" + i));
    IntStream.range(0, Indexes.MAX_COUNT).mapToObj(nth).forEach(this::build);
    assertThatThrownBy(() -> build(nth.apply(Indexes.MAX_COUNT))).hasMessageContaining("at most");

    graph.tidyIndexes(0);
    graph.pinNewest().indexes().has(nth.apply(0));
    graph.tidyIndexes(Indexes.UNWANTED_MILLIS);
    build(nth.apply(Indexes.MAX_COUNT));

    assertThat(graph.pinNewest().indexes().has(nth.apply(0))).isTrue();
    assertThat(graph.stats().indexes()).isEqualTo(Indexes.MAX_COUNT);
  }

  @Test
  void namesThatTheGraphLacksGetNoIndex() {
    commit(1, i -> put(truck(i), "x", 1L));
    var typo = IndexDefinition.ofValues(TRUCK, Y);
    build(typo);
    build(IndexDefinition.ofValues(Name.of("Trcuk"), X));
    graph.pinNewest().indexes().miss(BOXES, true);

    assertThat(graph.stats().indexes()).isZero();
    assertThat(graph.tidyIndexes(0)).isEmpty();
    assertThat(graph.pinNewest().indexes().has(typo)).isTrue();
    assertThat(graph.pinNewest().indexes().verticesWith(typo, 1L, cursor).next()).isFalse();
  }

  @Test
  void anIndexIsDueOnceItIsMissedAgainOrWillBe() {
    commit(1, i -> put(truck(i), "x", 1L));
    graph.pinNewest().indexes().miss(BY_X, false);
    graph.pinNewest().indexes().miss(BY_ID, true);
    assertThat(graph.tidyIndexes(0)).containsExactly(BY_ID);
    graph.pinNewest().indexes().miss(BY_X, false);
    assertThat(graph.tidyIndexes(1)).containsExactly(BY_X);
  }

  private void checkOrder(Snapshot at, IndexDefinition index, Interval interval) {
    Field field = index.fields().getFirst();
    List<Integer> rising = vertices(at.indexes().verticesWithin(index, interval, false, cursor));
    assertThat(rising.stream().sorted().toList())
        .isEqualTo(all(at).stream().filter(v -> holds(interval, field.read(at, v))).toList());
    assertThat(rising.stream().map(v -> Ranks.of(field.read(at, v))).toList()).isSorted();
    assertThat(vertices(at.indexes().verticesWithin(index, interval, true, cursor)))
        .isEqualTo(rising.reversed());
  }

  private void checkBox(Snapshot at, Interval.Box box) {
    List<Integer> found = vertices(at.indexes().verticesIn(BOXES, List.of(box), cursor));
    assertThat(found).doesNotHaveDuplicates().allMatch(at::hasVertex);
    assertThat(within(at, found, box)).isEqualTo(within(at, all(at), box));
  }

  private static List<Integer> within(Snapshot at, List<Integer> vertices, Interval.Box box) {
    return vertices.stream()
        .filter(v ->
            holds(box.across(), at.vertexProperty(v, X))
                && holds(box.down(), at.vertexProperty(v, Y)))
        .sorted()
        .toList();
  }

  private List<Integer> all(Snapshot at) {
    return vertices(at.vertices(TRUCK, cursor));
  }

  private static boolean holds(Interval interval, Object value) {
    return interval.low() <= Ranks.of(value) && Ranks.of(value) <= interval.high();
  }

  private static Object value(Random random) {
    return switch (random.nextInt(8)) {
      case 0 -> null;
      case 1 -> "é".repeat(random.nextInt(200)) + random.nextInt(100);
      case 2 -> random.nextDouble() * 7000;
      default -> (long) random.nextInt(7000);
    };
  }

  private static Interval interval(Random random) {
    int low = random.nextInt(7000);
    return between(low, low + random.nextInt(3000));
  }

  private static Interval between(double low, double high) {
    return new Interval(Ranks.of(low), Ranks.of(high));
  }

  private void build(IndexDefinition index) {
    while (!graph.buildIndex(index)) {}
  }

  private void commit(int count, IntFunction<Change> change) {
    for (int first = 0; first < count; first += 1000) {
      List<Change> changes =
          IntStream.range(first, Math.min(count, first + 1000)).mapToObj(change).toList();
      graph.apply(0, new Commit(List.of(), changes));
    }
  }
}
