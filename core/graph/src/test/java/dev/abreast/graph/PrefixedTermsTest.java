package dev.abreast.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.oracle.Seeds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * An index of terms under a key holds just what a scan finds. A stale entry would change no row,
 * since a seek checks each key, but it would show one tenant another's vertex in its work.
 */
final class PrefixedTermsTest {
  private static final Name LOAD = Name.of("Load");
  private static final Name TENANT = Name.of("tenant");
  private static final Name GOODS = Name.of("goods");

  static LongStream seeds() {
    return Seeds.of(4);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void entriesFollowTheirKeysAndTerms(long seed) {
    var random = new Random(seed);
    try (var graph = new Graph()) {
      for (int step = 0; step < 60; step++) {
        List<Change> changes = new ArrayList<>();
        for (int i = 0; i < 30; i++) {
          changes.add(change(random));
        }
        var _ = graph.apply(0, new Commit(List.of(), changes));
        for (Terms terms : List.of(Terms.LOWER, Terms.WORD_STARTS)) {
          var field = new IndexDefinition.Field(GOODS, Axis.HASH, terms);
          IndexDefinition index = IndexDefinition.prefixed(LOAD, TENANT, field);
          while (!graph.buildIndex(index)) {}
          for (Object tenant : List.of("bolt", 0L)) {
            compare(graph.pinNewest(), index, tenant, "fish");
          }
        }
      }
    }
  }

  private static Change change(Random random) {
    var load = new VertexId("Load", random.nextLong(20));
    if (random.nextInt(8) == 0) {
      return new Change.Delete(load);
    }
    boolean isOfKey = random.nextBoolean();
    List<?> values =
        isOfKey
            ? Arrays.asList("bolt", 0L, "acme", null)
            : Arrays.asList("Fish", "fish oil", "tar", null);
    Object value = values.get(random.nextInt(values.size()));
    return new Change.Put(
        load, Update.setting(Collections.singletonMap(isOfKey ? "tenant" : "goods", value)));
  }

  private static void compare(Snapshot graph, IndexDefinition index, Object tenant, String term) {
    List<Integer> expected = all(graph.vertices(LOAD, new Cursor()));
    expected.removeIf(vertex ->
        !tenant.equals(graph.vertexProperty(vertex, TENANT))
            || !index.terms().of(graph.vertexProperty(vertex, GOODS)).contains(term));
    Cursor found =
        index.isOfTuples()
            ? graph.indexes().verticesWith(index, List.of(tenant, term), new Cursor())
            : graph
                .indexes()
                .verticesWithin(
                    index, List.of(tenant), Interval.ofStart(term), false, new Cursor());
    assertThat(all(found)).containsExactlyInAnyOrderElementsOf(expected);
  }

  private static List<Integer> all(Cursor cursor) {
    List<Integer> vertices = new ArrayList<>();
    while (cursor.next()) {
      vertices.add(cursor.vertex());
    }
    return vertices;
  }
}
