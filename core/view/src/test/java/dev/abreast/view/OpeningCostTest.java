package dev.abreast.view;

import static dev.abreast.view.Warehouse.link;
import static dev.abreast.view.Warehouse.put;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Graph;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Member;
import dev.abreast.model.VertexId;
import dev.abreast.view.terms.ViewLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A view's first rows cost about as much as there are of them, and not their square. */
final class OpeningCostTest {
  private static final int BOOKS = 3000;

  private final Planner planner = new Planner(ViewLimits.DEFAULT);
  @AutoClose private final Graph graph = new Graph();

  @BeforeEach
  void shelveBooks() {
    List<Change> changes = new ArrayList<>();
    IntStream.range(0, 20).forEach(i -> changes.add(put(new VertexId("Shelf", i), Map.of())));
    for (int i = 0; i < BOOKS; i++) {
      var book = new VertexId("Book", i);
      changes.add(put(book, Map.of("title", "t" + i)));
      changes.add(link(book, "ON", new VertexId("Shelf", i % 20)));
      changes.add(link(book, "ON", new VertexId("Shelf", (7 * i + 3) % 5)));
    }
    graph.apply(0, new Commit(List.of(), changes));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"(:Book {title: 't5'})-[:ON*2]-()", "()-[:ON*1..2]-(:Book {title: 't6'})"})
  void aChainThatMeetsAHubStillStartsFromItsOneVertex(String pattern) {
    Watched view = watch(new Member("MATCH p = " + pattern + " RETURN p"));
    assertThat(view.catchUp().rows()).hasSizeGreaterThan(BOOKS / 5);
    assertThat(view.workWithParts()).isLessThan(100L * BOOKS);
  }

  @Test
  void anUnwoundArgumentIsKeptOnlyForTheRowsThatReturnIt() {
    List<String> titles = IntStream.range(BOOKS - 1, BOOKS + 999).mapToObj(i -> "t" + i).toList();
    Watched view =
        watch(
            new Member(
                "WITH $titles AS all UNWIND all AS t MATCH (b:Book {title: t}) RETURN *",
                Map.of("titles", titles)));
    assertThat(view.catchUp().rows()).hasSize(1);
    assertThat(view.bytesWithParts()).isLessThan(3L << 20);
  }

  private Watched watch(Member member) {
    Watched view = new Watched(planner, planner.key(member), graph);
    view.buildIndexes();
    return view;
  }
}
