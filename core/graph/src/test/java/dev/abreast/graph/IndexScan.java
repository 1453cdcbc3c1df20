package dev.abreast.graph;

import static dev.abreast.graph.Graphs.vertices;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.layout.Values;
import dev.abreast.model.Ranks;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** Compares an index of a small graph with a scan. */
record IndexScan(Snapshot at, IndexDefinition index, String when) {
  void check() {
    if (index.isOfEdges()) {
      for (int vertex : vertices(at.vertices(null, new Cursor()))) {
        Graphs.edges(at.edges(vertex, index.label(), Direction.OUT, new Cursor()))
            .forEach(this::checkEdge);
      }
    } else if (index.isOfBoxes()) {
      var everywhere = List.of(new Interval.Box(Interval.ALL, Interval.ALL));
      assertThat(vertices(at.indexes().verticesIn(index, everywhere, new Cursor())))
          .as("%s", this)
          .containsExactlyInAnyOrderElementsOf(
              all().stream().filter(vertex -> !valuesOf(vertex).contains(null)).toList());
    } else if (index.isOfOrder()) {
      all().forEach(this::checkOrder);
    } else if (index.isOfTuples()) {
      all().forEach(this::checkTuple);
    } else {
      all().forEach(this::checkTerms);
    }
  }

  private void checkEdge(long edge) {
    Object value = at.edgeProperty(edge, index.fields().getFirst().property());
    if (isKey(value)) {
      assertThat(
              LongStream.generate(at.indexes().edgesWith(index, value))
                  .takeWhile(each -> each != IndexLookups.NO_EDGE))
          .as("%s", this)
          .containsOnlyOnce(edge)
          .allMatch(at::hasEdge);
    }
  }

  private void checkOrder(int vertex) {
    List<Object> group = valuesOf(vertex);
    group.removeLast();
    List<Integer> found =
        vertices(at.indexes().verticesWithin(index, group, Interval.ALL, false, new Cursor()));
    assertThat(found).as("%s", this).containsOnlyOnce(vertex).isSubsetOf(all());
    assertThat(found.stream().map(each -> Ranks.of(valuesOf(each).getLast())))
        .as("%s", this)
        .isSorted();
  }

  private void checkTuple(int vertex) {
    List<Object> tuple = valuesOf(vertex);
    if (tuple.stream().allMatch(IndexScan::isKey)) {
      assertThat(vertices(at.indexes().verticesWith(index, tuple, new Cursor())))
          .as("%s", this)
          .containsOnlyOnce(vertex)
          .isSubsetOf(all());
    }
  }

  private void checkTerms(int vertex) {
    Terms terms = index.terms();
    Object own = valuesOf(vertex).getFirst();
    if (!isKey(own)) {
      return;
    }
    for (Object term : terms == Terms.VALUE ? List.of(own) : terms.of(own)) {
      Cursor found =
          terms.areStarts() && term instanceof String start
              ? at.indexes().verticesStarting(index, start, new Cursor())
              : at.indexes().verticesWith(index, term, new Cursor());
      List<Integer> holders = all();
      holders.removeIf(each -> {
        Object value = valuesOf(each).getFirst();
        return value == null || !terms.has(value, term);
      });
      assertThat(vertices(found)).as("%s", this).hasSameElementsAs(holders);
    }
  }

  private List<Integer> all() {
    return vertices(at.vertices(index.label(), new Cursor()));
  }

  private List<Object> valuesOf(int vertex) {
    List<Object> values = new ArrayList<>();
    index.fields().forEach(field -> values.add(field.read(at, vertex)));
    return values;
  }

  private static boolean isKey(Object value) {
    return value != null && Values.equal(value, value);
  }
}
