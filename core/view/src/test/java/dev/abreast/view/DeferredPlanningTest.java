package dev.abreast.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Graph;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Member;
import dev.abreast.view.operator.Tuning;
import dev.abreast.view.terms.ViewKey;
import dev.abreast.view.terms.ViewLimits;
import dev.abreast.view.watch.Interest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node with many plans makes no operators for a text with few views. */
final class DeferredPlanningTest {
  private static final String NEWEST =
      "MATCH (:User {id: $me})-[:IN]->(:Team)<-[:OF]-(n:Note) RETURN n.id, n.text ORDER BY n.at LIMIT 3";
  private static final int USERS = 40;

  private final Graph graph = new Graph();
  private final Planner planner = new Planner(ViewLimits.DEFAULT, Tuning.DEFAULT, new Interest());
  private final List<Watched> views = new ArrayList<>();

  @BeforeEach
  void load() {
    write(
        """
        UNWIND range(0, 399) AS i MERGE (t:Team {id: i %% 2}) MERGE (:User {id: i %% %d})
        CREATE (:Note {id: i, at: i, text: 'a'})-[:OF]->(t)
        """
            .formatted(USERS));
    write("MATCH (u:User) MATCH (t:Team {id: u.id % 2}) CREATE (u)-[:IN]->(t)");
  }

  @AfterEach
  void close() {
    views.forEach(Watched::close);
    graph.close();
  }

  @Test
  void aNodeWithFewPlansSharesFromTheFirstView() {
    assertThat(open(keyOf(NEWEST, 0)).view.parts()).hasSize(1);
  }

  @Test
  void withManyOnlyATextThatGetsManyViewsIsPlannedAndShared() {
    fill();
    ViewKey key = keyOf(NEWEST, 0);
    assertThat(planner.knownIndexes(key, graph.pinNewest())).isNull();
    assertThat(open(key).view).isInstanceOf(RowView.class);
    assertThat(planner.knownIndexes(key, graph.pinNewest())).isEmpty();
    assertThat(operatorsOf(key)).isNull();
    for (int user = 1; user < USERS; user++) {
      open(keyOf(NEWEST, user));
    }
    assertThat(views.getLast().view.parts()).hasSize(1);
    write("MATCH (n:Note) WHERE n.id IN [100, 101] SET n.at = -1");
    views.forEach(this::check);
  }

  @Test
  void aCrowdThatIsAboutToOpenItHasTheOperatorsPlanned() {
    fill();
    for (int user = 0; user < USERS; user++) {
      var _ = planner.indexesToWatch(keyOf(NEWEST, user), graph.pinNewest());
    }
    assertThat(operatorsOf(keyOf(NEWEST, 0))).isNotNull();
  }

  @Test
  void aViewThatHandsOverGetsThemThen() {
    fill();
    ViewKey key = keyOf(NEWEST.replace("n.text", "toLower(n.text)"), 0);
    Watched watched = open(key);
    assertThat(operatorsOf(key)).isNull();
    write("MATCH (n:Note {id: 100}) SET n.text = 1");
    assertThat(watched.catchUp().failure()).isNotNull();
    assertThat(operatorsOf(key)).isNotNull();
  }

  @Test
  void itsRowPlanIsStillReviewed() {
    fill();
    Watched watched = open(keyOf(NEWEST.replace("n.text", "n.pinned"), 0));
    write("MATCH (n:Note {id: 0}) SET n.pinned = true");
    planner.review(graph.pinNewest(), 10).forEach(each -> each.adopt().run());
    assertThat(watched.view.isOutdated()).isTrue();
    watched.forget();
    check(watched);
    assertThat(watched.view.isOutdated()).isFalse();
  }

  private void fill() {
    for (int i = 0; i < 256; i++) {
      ViewKey key = keyOf("MATCH (u:User {id: $me}) RETURN u.p" + i, 0);
      var _ = planner.indexes(key, graph.pinNewest());
    }
  }

  private ViewKey keyOf(String query, long user) {
    return planner.key(new Member(query, Map.of("me", user)));
  }

  private static Planning operatorsOf(ViewKey key) {
    return ((ShapeKey) key).shape.known();
  }

  private Watched open(ViewKey key) {
    var _ = planner.indexesToWatch(key, graph.pinNewest());
    views.add(new Watched(planner, key, graph));
    var _ = views.getLast().catchUp();
    return views.getLast();
  }

  private void check(Watched watched) {
    assertThat(watched.catchUp().toMemberResult())
        .isEqualTo(Watched.read(planner, watched.view.key(), graph.pinNewest()).toMemberResult());
  }

  private void write(String statement) {
    assertThat(graph.apply(0, Commit.of(new Change.Cypher(new Member(statement)))))
        .isInstanceOf(Committed.class);
  }
}
