package dev.abreast.graph;

import static dev.abreast.graph.Graphs.add;
import static dev.abreast.graph.Graphs.put;
import static dev.abreast.graph.Graphs.truck;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.IndexDefinition.Field;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.EdgeId;
import dev.abreast.model.Failure;
import dev.abreast.model.Update;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What indexes may cost. Reading a value copies it, so the bytes allocated count the reads. */
final class IndexBoundsTest {
  private static final Name TRUCK = Name.of("Truck");
  private static final Name TEXT = Name.of("text");
  private static final String LONG_TEXT = "a long text ".repeat(30_000);
  private static final long HUNDRED_READS = 200L * LONG_TEXT.length();
  private static final int CHANGES = 500;
  private static final IndexDefinition WORDS =
      IndexDefinition.ofValues(TRUCK, TEXT, Terms.WORD_STARTS);

  private Graph graph = new Graph();

  @AfterEach
  void close() {
    graph.close();
  }

  @ParameterizedTest
  @EnumSource
  void draftsDoNotEachPayForTheLastValue(Terms terms) {
    commit(1, _ -> put(truck(0), "text", "first"));
    build(IndexDefinition.ofValues(TRUCK, TEXT, terms));
    assertThat(Heap.allocatedBy(() -> commit(CHANGES, i -> put(truck(0), "text", draft(i)))))
        .isLessThan(HUNDRED_READS);
  }

  @Test
  void norDoThoseOfAnEdge() {
    EdgeId edge = new EdgeId(truck(0), "TOWS", truck(0));
    IntFunction<Change> link = i -> new Change.Link(edge, Update.setting(Map.of("text", draft(i))));
    commit(2, i -> i == 0 ? put(truck(0)) : link.apply(i));
    build(IndexDefinition.ofEdges(Name.of("TOWS"), TEXT));
    assertThat(Heap.allocatedBy(() -> commit(CHANGES, link))).isLessThan(HUNDRED_READS);
  }

  @Test
  void aCounterDoesNotPayForATextWhoseNameHasTheSameBit() {
    storeBesideCounter(LONG_TEXT);
    build(WORDS);
    Graphs.adopt(graph, "(t:Truck) REQUIRE t.text IS UNIQUE");
    assertThat(Heap.allocatedBy(this::countInSmallCommits)).isLessThan(HUNDRED_READS);
  }

  @Test
  void norForTheTypeOfSuchAList() {
    storeBesideCounter(Collections.nCopies(30_000, "a long text"));
    Graphs.adopt(graph, "(t:Truck) REQUIRE t.text :: LIST<STRING NOT NULL>");
    assertThat(Heap.allocatedBy(this::countInSmallCommits)).isLessThan(HUNDRED_READS);
    assertThat(graph.apply(0, Commit.of(put(truck(0), "text", List.of(LONG_TEXT, 1L, "")))))
        .isInstanceOf(Failure.class);
  }

  @Test
  void norForATextInTheSameKeyOrGroup() {
    storeBesideCounter(LONG_TEXT);
    Name count = Name.of("count");
    build(
        new IndexDefinition(
            TRUCK, List.of(new Field(count, Axis.GROUP), new Field(TEXT, Axis.RANK))));
    build(
        new IndexDefinition(
            TRUCK, List.of(new Field(TEXT, Axis.GROUP), new Field(count, Axis.RANK))));
    Graphs.adopt(graph, "(t:Truck) REQUIRE (t.count, t.text) IS UNIQUE");
    assertThat(Heap.allocatedBy(this::countInSmallCommits)).isLessThan(HUNDRED_READS);
  }

  @Test
  void refusalsDoNotEachCompareALongKey() {
    commit(2, i -> put(truck(i), "text", LONG_TEXT));
    commit(2, i -> put(truck(i), "count", (long) i));
    Graphs.adopt(graph, "(t:Truck) REQUIRE (t.count, t.text) IS UNIQUE");
    Runnable refusals =
        () -> {
          for (int i = 0; i < CHANGES; i++) {
            assertThat(((Failure) graph.apply(0, Commit.of(add(truck(0), "count", 1L)))).message())
                .contains("has count = 1 and text = \"a long text");
          }
        };
    assertThat(Heap.allocatedBy(refusals)).isLessThan(HUNDRED_READS);
  }

  @Test
  void buildsShareAPartOfTheHeapAndAllOfThemEnd() {
    List<IndexDefinition> unfinished = new ArrayList<>();
    List<Long> tags = IntStream.range(0, 250).asLongStream().boxed().toList();
    for (int kind = 0; kind < 40; kind++) {
      String name = "tags" + kind;
      commit(2000, i -> put(truck(i), name, tags));
      unfinished.add(IndexDefinition.ofValues(TRUCK, Name.of(name), Terms.ELEMENTS));
    }
    long before = Heap.liveBytes();
    for (int round = 0; !unfinished.isEmpty(); round++) {
      unfinished.removeIf(graph::buildIndex);
      if (round % 60 == 0) {
        assertThat(Heap.liveBytes() - before).isLessThan(Runtime.getRuntime().maxMemory() / 16);
      }
    }
    assertThat(graph.builtIndexes(0)).hasSize(40);
  }

  @Test
  void aCommitThatWouldCopyMoreOfAnIndexThanTheNodeHoldsDropsIt() {
    graph.close();
    var options = new GraphOptions(0, 0, 100 << 20);
    graph = new Graph(options);
    commit(1, _ -> put(truck(0), "text", "none"));
    build(WORDS);
    int trucks = 0;
    for (; graph.stats().memoryBytes() < 0.95 * options.memoryBytes(); trucks += 100) {
      int first = trucks;
      commit(100, i -> put(truck(first + i), "text", serials(word -> 200 * (first + i) + word)));
    }
    assertThat(graph.builtIndexes(0)).containsExactly(WORDS);

    commit(trucks / 10, i -> put(truck(-1 - i), "text", serials(word -> 10 * (200 * i + word))));

    assertThat(graph.builtIndexes(0)).isEmpty();
    assertThat(graph.bytesHeld()).isLessThan(options.memoryBytes() + (100 << 20));
  }

  @Test
  void soDoesOneThatWouldSpendTooLongOnReadersIndexes() {
    commit(200, i -> put(truck(0), "p" + i, 1L));
    IntStream.range(0, 200).forEach(i -> build(IndexDefinition.ofOrder(TRUCK, Name.of("p" + i))));
    commit(90_000, i -> put(truck(i)));
    assertThat(graph.builtIndexes(0)).isEmpty();
  }

  /** A few are long, which widens every leaf. */
  private static String serials(IntUnaryOperator ofWord) {
    return IntStream.range(0, 200)
        .mapToObj(word ->
            Integer.toString(60_466_176 + ofWord.applyAsInt(word), 36)
                + "x".repeat(word % 20 == 0 ? 26 : 0))
        .collect(joining(" "));
  }

  private static String draft(int number) {
    return number == CHANGES - 1 ? LONG_TEXT : "draft " + number;
  }

  private void storeBesideCounter(Object value) {
    commit(
        64,
        i -> put(truck(0), i == 0 ? "text" : i == 63 ? "count" : "other" + i, i == 0 ? value : 0L));
    assertThat(graph.pinNewest().mask(TEXT)).isEqualTo(graph.pinNewest().mask(Name.of("count")));
  }

  private void countInSmallCommits() {
    for (int i = 0; i < CHANGES; i++) {
      commit(1, _ -> add(truck(0), "count", 1L));
    }
  }

  private void build(IndexDefinition index) {
    while (!graph.buildIndex(index)) {}
  }

  private void commit(int count, IntFunction<Change> change) {
    assertThat(graph.apply(0, Graphs.commitOf(count, change))).isInstanceOf(Committed.class);
  }
}
