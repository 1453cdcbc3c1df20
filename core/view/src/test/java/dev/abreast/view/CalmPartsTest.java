package dev.abreast.view;

import static dev.abreast.view.Warehouse.link;
import static dev.abreast.view.Warehouse.put;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Graph;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Member;
import dev.abreast.model.VertexId;
import dev.abreast.oracle.NaiveEvaluator;
import dev.abreast.oracle.NaiveStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A shared part takes in the busy writes, and wakes its views only for what they can show. */
@ParameterizedClass
@EnumSource(Strategy.class)
final class CalmPartsTest {
  private static final int FANS = 100;
  private static final int SONGS = 100;
  private static final VertexId BAND = new VertexId("Band", 0);

  private final Planner planner;
  private final Graph graph = new Graph();
  private final NaiveStore naive = new NaiveStore();

  CalmPartsTest(Strategy strategy) {
    planner = strategy.planner();
  }

  @BeforeEach
  void populate() {
    List<Change> changes = new ArrayList<>(List.of(put(BAND, Map.of("name", "b"))));
    for (int i = 0; i < SONGS; i++) {
      changes.add(put(song(i), Map.of("plays", 1000L * i, "isOut", true)));
      changes.add(link(song(i), "BY", BAND));
    }
    for (int i = 0; i < FANS; i++) {
      changes.add(put(new VertexId("Fan", i), Map.of("age", 0L)));
      changes.add(link(new VertexId("Fan", i), "FOLLOWS", BAND));
    }
    apply(new Commit(List.of(), changes));
  }

  @AfterEach
  void close() {
    graph.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (:Band {name: 'b'})<-[:BY]-(s) WITH s ORDER BY s.plays DESC LIMIT 3 RETURN s.id, EXISTS { (s)<--(:Fan {id: $me}) }",
        "MATCH (:Band {id: 0})<-[:BY]-(s) WITH s ORDER BY s.plays DESC LIMIT 3 RETURN s.id, EXISTS { (s)<--(:Fan {id: $me}) }",
        "MATCH (me:Fan {id: $me}), (s:Song) WITH me, s ORDER BY s.plays DESC LIMIT 3 OPTIONAL MATCH (me)-[e]->(s) RETURN s.id, count(e)",
        "MATCH (me:Fan {id: $me})-[:FOLLOWS]->(b:Band)<-[:BY]-(s) RETURN me.age, sum(s.plays) / 1000",
        "MATCH (me:Fan {id: $me})-[:FOLLOWS]->(b:Band) CALL (b) { MATCH (b)<-[:BY]-(s) RETURN avg(s.plays) AS a } RETURN me.age + round(a)",
        "MATCH (me:Fan {id: $me})-[:FOLLOWS]->(b:Band) RETURN me.age, COUNT { (b)<-[:BY]-(s) WHERE s.isOut AND s.plays % 2 = 0 } > 10",
        "MATCH (s:Song) WITH sum(s.plays) / 1000 AS thousands MATCH (me:Fan {id: $me}) RETURN me.age, thousands",
        "MATCH (me:Fan {id: $me}) MATCH (s:Song) RETURN me.age, sum(s.plays) / 1000"
      })
  void aWriteThatShowsInNoRowWakesOnlyThePart(String query) {
    var member = new Member(query, Map.of("me", 0L));
    Watched view = watch(member);
    Watched other = watch(new Member(query, Map.of("me", 1L)));
    assertThat(view.view.parts()).hasSize(1).isEqualTo(other.view.parts());
    int advances = view.advances;
    for (long write = 0; write < 200; write++) {
      setPlays(98, 98_001 + write % 9);
      check(member, view);
    }
    assertThat(view.advances).isEqualTo(advances);
    for (Object plays : List.of(99_000L, 99_000.0, 99_001L, "many", 98_000L)) {
      setPlays(98, plays);
      check(member, view);
    }
  }

  @Test
  void listsOfNamesShareThePartOfAHubThatBothHave() {
    List<Change> others = new ArrayList<>();
    for (int i = 2 * SONGS; i < 20 * SONGS; i++) {
      var band = new VertexId("Band", i / SONGS);
      others.addAll(
          List.of(
              put(band, Map.of("name", "band " + i / SONGS)),
              put(song(i), Map.of()),
              link(song(i), "BY", band)));
    }
    apply(new Commit(List.of(), others));
    String query =
        "UNWIND $names AS n MATCH (b:Band {name: n})<-[:BY]-(s) WITH b, s ORDER BY s.plays DESC"
            + " RETURN b.name, collect(s.id)[..3] ORDER BY b.name";
    var member = new Member(query, Map.of("names", List.of("a", "b")));
    Watched view = watch(member);
    Watched other = watch(new Member(query, Map.of("names", List.of("b", "c"))));
    assertThat(view.view.parts()).hasSize(1).isEqualTo(other.view.parts());
    setPlays(7, 99_001L);
    check(member, view);
    var namesake = new VertexId("Band", 1);
    apply(Commit.of(put(namesake, Map.of("name", "b")), link(song(7), "BY", namesake)));
    check(member, view);
  }

  @Test
  void aUsersOwnRankingOfAHubByACounterIsCalmFromTheStart() {
    List<Change> more = new ArrayList<>();
    for (int i = SONGS; i < 3000; i++) {
      more.addAll(List.of(put(song(i), Map.of("plays", 100_000L / i)), link(song(i), "BY", BAND)));
    }
    apply(new Commit(List.of(), more));
    var member =
        new Member(
            "MATCH (:Band {id: 0})<-[:BY]-(s:Song) WHERE NOT (s)<--(:Fan {id: 0}) RETURN s.id ORDER BY s.plays DESC LIMIT 3");
    Watched view = watch(member);
    view.spendCredit(i -> setPlays(98, 98_002L + i % 2));
    int advances = view.advances;
    setPlays(98, 98_001L);
    check(member, view);
    assertThat(view.advances).isEqualTo(advances);
  }

  /** The fan comes to like every song, from the top down, so the part's rows run out. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (me:Fan {id: 0}), (s:Song) WHERE NOT (me)-[:LIKES]->(s) RETURN s.id ORDER BY COUNT { (s)<-[:HEARD]-() } DESC LIMIT 3",
        "MATCH (me:Fan {id: 0})-[:FOLLOWS]->(:Band)<-[:BY]-(s)<-[h:HEARD]-() WHERE NOT (me)-[:LIKES]->(s) WITH s, count(h) AS n RETURN s.id, n ORDER BY n DESC LIMIT 3",
        "MATCH (:Band {id: 0})<-[:BY]-(s) RETURN EXISTS { (:Fan {id: 0})-[:LIKES]->(s) }, s.id ORDER BY COUNT { (s)<-[:HEARD]-() } DESC LIMIT 3"
      })
  void aRankingIsSharedWhileTheUsersTestsLeaveEnoughOfIt(String query) {
    for (int i = 0; i < SONGS + 5; i++) {
      apply(Commit.of(link(new VertexId("Fan", i / SONGS), "HEARD", song(i % SONGS))));
    }
    var member = new Member(query);
    Watched view = watch(member);
    assertThat(view.view.parts()).hasSize(1);
    assertThat(view.view.work()).isLessThan(4 * SONGS);
    for (int i = 0; i < SONGS; i++) {
      apply(
          Commit.of(
              link(new VertexId("Fan", 0), "LIKES", song(i)),
              link(new VertexId("Fan", 1), "HEARD", song(i))));
      check(member, view);
    }
    assertThat(view.view.parts()).isEmpty();
  }

  @Test
  void aValueThatFailsInThePartHidesNoLesserErrorOfTheView() {
    var member =
        new Member(
            "MATCH (me:Fan {id: 0})-[:FOLLOWS]->(b:Band)<-[:BY]-(s) WITH me, collect(s.plays) AS all"
                + " RETURN 1 / me.age, [x IN all | toUpper(x)]");
    check(member, watch(member));
  }

  private Watched watch(Member member) {
    var view = new Watched(planner, planner.key(member), graph);
    view.catchUp();
    return view;
  }

  private void check(Member member, Watched view) {
    assertThat(view.catchUp().toMemberResult())
        .isEqualTo(NaiveEvaluator.evaluate(member, naive.newest()));
  }

  private void setPlays(int song, Object plays) {
    apply(Commit.of(put(song(song), Map.of("plays", plays))));
  }

  private void apply(Commit commit) {
    graph.apply(0, commit);
    naive.apply(0, commit);
  }

  private static VertexId song(int id) {
    return new VertexId("Song", id);
  }
}
