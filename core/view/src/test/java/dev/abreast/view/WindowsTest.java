package dev.abreast.view;

import static dev.abreast.view.Warehouse.link;
import static dev.abreast.view.Warehouse.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.graph.Graph;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Commit;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Member;
import dev.abreast.model.VertexId;
import dev.abreast.view.terms.ViewKey;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A view of what has happened lately passes over the past, and stays exact as the clock moves. */
@ParameterizedClass
@EnumSource(Strategy.class)
final class WindowsTest {
  private static final int POSTS = 10_000;
  private static final VertexId ME = new VertexId("User", 0);

  private final Planner planner;

  WindowsTest(Strategy strategy) {
    planner = strategy.planner();
  }

  @Test
  void aRowThatChangesLaterLeavesNothingBehind() {
    try (Graph graph = posts()) {
      Watched view =
          watch(
              "MATCH (me:User {id: 0}) MATCH (p:Post) WHERE p.at > timestamp() - 10 RETURN me.name, count(p)",
              graph);
      assertThat(view.catchUp().rows()).containsExactly(List.of("old", 9L));
      int watches = view.watchCount();
      graph.apply(POSTS + 5, Commit.of(put(ME, Map.of("name", "new"))));
      assertThat(view.catchUp().rows()).containsExactly(List.of("new", 4L));
      graph.apply(POSTS + 5, post(POSTS));
      assertThat(view.catchUp().rows()).containsExactly(List.of("new", 5L));
      assertThat(view.watchCount()).isEqualTo(watches);
    }
  }

  @Test
  void aHopHearsNothingOfWhatIsBeforeItsWindow() {
    try (Graph graph = posts()) {
      Watched view =
          watch(
              "MATCH (:User {id: 0})-[:WROTE]->(p:Post) WHERE p.at > timestamp() - 3 RETURN sum(p.score)",
              graph);
      assertThat(view.catchUp().rows()).containsExactly(List.of(2L));
      graph.apply(POSTS, Commit.of(put(new VertexId("Post", 7), Map.of("score", 5L))));
      assertThat(view.catchUp().rows()).containsExactly(List.of(2L));
      assertThat(view.advances).isEqualTo(1);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WHERE p.at > timestamp() - 20000 RETURN p.id",
        "RETURN p {.id, authors: [(p)<-[:WROTE]-(u) | u.name]}",
        "OPTIONAL MATCH (p)<-[:WROTE]-(u) WITH p, collect(u.name) AS names RETURN p.id, names"
      })
  void aPageKeepsFewRowsDespiteAWindowOrAList(String middle) {
    try (Graph graph = posts()) {
      Watched view =
          watch(
              "MATCH (:User {id: 0})-[:WROTE]->(p:Post) " + middle + " ORDER BY p.at DESC LIMIT 5",
              graph);
      assertThat(view.catchUp().rows()).hasSize(5);
      assertThat(view.bytesWithParts()).isLessThan(50_000);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (me)-[:WROTE]->(p:Post)",
        "MATCH (p:Post)",
        "OPTIONAL MATCH (me)-[:WROTE]->(p:Post)"
      })
  void aBoundThatMovesCostsOnlyWhatItPasses(String pattern) {
    try (Graph graph = posts()) {
      Watched view =
          watch(
              "MATCH (me:User {id: 0}) " + pattern + " WHERE p.at >= me.seen RETURN count(p)",
              graph);
      view.buildIndexes();
      long work = 0;
      for (long seen = 0; seen < 5; seen++) {
        work = view.workWithParts();
        graph.apply(POSTS, Commit.of(put(ME, Map.of("seen", seen))));
        assertThat(view.catchUp().rows()).containsExactly(List.of(POSTS - seen));
      }
      assertThat(view.workWithParts() - work).isLessThan(200);
    }
  }

  @Test
  void aValueThatIsTooLargeIsNoResultOfAPageThatMayMissIt() {
    try (Graph graph = posts()) {
      graph.apply(POSTS, Commit.of(put(ME, Map.of("name", "x".repeat(10_000)))));
      String query =
          "MATCH (p:Post) RETURN COLLECT { MATCH (p)<-[:WROTE]-(u) MATCH (u)-[:WROTE]->() RETURN u.name } ORDER BY p.at LIMIT 1";
      assertThatThrownBy(watch(query, graph)::catchUp)
          .isInstanceOfSatisfying(
              AbreastException.class,
              refusal -> assertThat(refusal.failure().code()).isEqualTo(ErrorCode.TOO_EXPENSIVE))
          .hasMessageContaining("a value is too large");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "RETURN p.id, size(%s)",
        "OPTIONAL MATCH (p)<-[:WROTE]-(u) WITH p, collect(%s) AS all RETURN p.id, size(head(all))"
      })
  void aPageThatMissesAValueThatIsTooLargeStillHasTheRightRows(String middle) {
    try (Graph graph = posts()) {
      var bulky = new VertexId("Post", POSTS / 2);
      graph.apply(POSTS, Commit.of(put(bulky, Map.of("text", "x".repeat(500_000)))));
      String query =
          "MATCH (:User {id: 0})-[:WROTE]->(p:Post) "
              + middle.replace("%s", Collections.nCopies(40, "p.text").toString())
              + " ORDER BY p.at LIMIT 2";
      ViewKey key = planner.key(new Member(query));
      Watched view = watch(query, graph);
      assertThat(view.catchUp().rows())
          .containsExactly(List.of(0L, 40L), List.of(1L, 40L))
          .isEqualTo(Watched.read(planner, key, graph.pinNewest()).rows());

      graph.apply(POSTS, Commit.of(put(bulky, Map.of("at", -1L))));
      assertThatThrownBy(view::catchUp).hasMessageContaining("a value is too large");
      assertThatThrownBy(() -> Watched.read(planner, key, graph.pinNewest()))
          .hasMessageContaining("a value is too large");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aPageFailsEvenIfOnlyARowFarBeyondItComesToTheError(int limit) {
    try (Graph graph = posts()) {
      Watched view =
          watch(
              "MATCH (:User {id: 0})-[:WROTE]->(p:Post) MATCH (p)<-[:WROTE]-(u) WHERE u.seen < p.at RETURN 1 / 0 ORDER BY p.at LIMIT "
                  + limit,
              graph);
      assertThat(view.catchUp().rows()).isEmpty();
      graph.apply(POSTS, Commit.of(put(ME, Map.of("seen", POSTS - 2L))));
      assertThat(view.catchUp().failure()).isNotNull();
    }
  }

  private Watched watch(String query, Graph graph) {
    return new Watched(planner, planner.key(new Member(query)), graph);
  }

  private static Graph posts() {
    var graph = new Graph();
    graph.apply(POSTS, Commit.of(put(ME, Map.of("name", "old"))));
    for (int at = 0; at < POSTS; at++) {
      graph.apply(POSTS, post(at));
    }
    return graph;
  }

  private static Commit post(long at) {
    var post = new VertexId("Post", at);
    return Commit.of(put(post, Map.of("at", at, "score", 1L)), link(ME, "WROTE", post));
  }
}
