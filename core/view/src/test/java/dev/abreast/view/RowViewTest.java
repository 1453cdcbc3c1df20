package dev.abreast.view;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Graph;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Member;
import dev.abreast.view.operator.Tuning;
import dev.abreast.view.terms.ViewLimits;
import dev.abreast.view.watch.Interest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a view is kept by its rows, what that costs, and when the operators take it over. */
final class RowViewTest {
  private static final int LOADS = 200;
  private static final String MINE = "MATCH (me:Desk {id: 1})-[:OWNS]->(l:Load)-[:TO]->(d:Depot) ";
  private static final String LIST = MINE + "RETURN l.id, l.kg, d.name ORDER BY l.kg DESC";

  /** Its key is computed, so a page of it keeps all rows. */
  private static final String UNBOUNDED = MINE + "RETURN l.id, l.kg, d.name ORDER BY l.kg + 1 DESC";

  private final Graph graph = new Graph();
  private final Planner planner = new Planner(ViewLimits.DEFAULT, Tuning.DEFAULT, new Interest());
  private final List<Watched> views = new ArrayList<>();

  @BeforeEach
  void load() {
    write(
        "UNWIND range(0, 9) AS i CREATE (:Desk {id: i}), (:Depot {id: i, name: 'D' + i, fee: i})");
    for (int desk = 0; desk < 10; desk++) {
      addLoads(desk, desk * LOADS, LOADS);
    }
  }

  @AfterEach
  void close() {
    views.forEach(Watched::close);
    graph.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        LIST,
        UNBOUNDED + " LIMIT 5",
        MINE + "WHERE l.id < 320 RETURN l.id % 50 AS k, sum(l.kg * d.fee), max(l.kg)",
        MINE + "WITH l, max(d.fee) AS fee RETURN l.kg + fee AS cost ORDER BY cost"
      })
  void aWriteCostsAboutOneDriverAndItsGroup(String query) {
    Watched watched = watch(query);
    long first = watched.view.work();
    write("MATCH (l:Load {id: 207}) SET l.kg = 1000000");
    check(watched);
    assertThat(isHandedOver(watched)).isFalse();
    assertThat(watched.view.work() - first).isPositive().isLessThan(first / 25);
    assertThat(watched.watchCount()).as("one for each depot, and a few").isLessThan(20);
    assertThat(watched.view.memoryBytes()).isBetween(8L * LOADS, 80L * LOADS);
  }

  @Test
  void aTotalThatOnlyTheTailReadsChangesWithNoOtherDriverRead() {
    write("MATCH (l:Load) WHERE 264 <= l.id < 400 DETACH DELETE l");
    Watched watched =
        watch(
            MINE
                + "WITH me, sum(l.kg) AS total MATCH (me)-[:OWNS]->(l:Load)-[:TO]->(d:Depot) "
                + "WITH d, total, sum(l.kg) AS kg RETURN d.name, 100 * kg / total AS percent");
    long first = watched.view.work();
    write("MATCH (l:Load {id: 207}) SET l.kg = 1000000");
    check(watched);
    assertThat(isHandedOver(watched)).isFalse();
    assertThat(watched.view.work() - first).isLessThan(first / 4);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"RETURN sum(l.kg)", "WHERE l.id < 320 RETURN count(DISTINCT d), max(l.kg)"})
  void aLargeGroupIsNotAddedUpAgainForEachWrite(String totals) {
    Watched watched = watch(MINE + totals);
    long first = watched.view.work();
    write("MATCH (l:Load {id: 207}) SET l.kg = 1000000");
    check(watched);
    assertThat(watched.view.work() - first).isLessThan(LOADS / 4);
  }

  @Test
  void manySmallGroupsGoToTheOperatorsOnceTheyHaveManyRowsInAll() {
    Watched watched = watch(MINE + "WHERE l.id < 210 OR l.id > 9999 RETURN d.name, sum(l.kg)");
    assertThat(isHandedOver(watched)).isFalse();
    addLoads(1, 10_000, 150);
    check(watched);
    assertThat(isHandedOver(watched)).isTrue();
  }

  @Test
  void aFirstEvaluationStopsWhenItsBudgetIsSpent() {
    Watched watched = new Watched(planner, planner.key(new Member(LIST)), graph);
    views.add(watched);
    View view = watched.view;
    view.begin(null, graph.pinNewest(), 0, Map.of());
    view.proceed(50);
    // The list of drivers is read whole.
    long spent = view.work();
    assertThat(spent).isLessThan(LOADS + 50);
    for (; !view.proceed(50); spent = view.work()) {
      assertThat(view.work() - spent).isBetween(50L, 70L);
    }
    assertThat(view.result().rowCount()).isEqualTo(LOADS);
  }

  @Test
  void aHubIsKnownBeforeAnyOfItsDriversIsRead() {
    addLoads(1, 100_000, 3000);
    Watched watched = watch(UNBOUNDED + " LIMIT 5");
    var operators = Strategy.OPERATORS_ONLY.planner();
    var alone = new Watched(operators, operators.key(new Member(UNBOUNDED + " LIMIT 5")), graph);
    views.add(alone);
    check(watched);
    var _ = alone.catchUp();
    assertThat(isHandedOver(watched)).isTrue();
    assertThat(watched.view.work()).isLessThan(alone.view.work() * 11 / 10);
  }

  @Test
  void aViewThatOutgrowsItsStateKeepsItsResultWhileTheRowsStay() {
    Watched watched = watch(MINE + "RETURN l.id, l.note ORDER BY l.id LIMIT 3");
    Result before = watched.view.result();
    write("MATCH (l:Load) WHERE 210 < l.id < 400 SET l.note = '" + "x".repeat(1000) + "'");
    assertThat(check(watched)).isSameAs(before);
    assertThat(isHandedOver(watched)).isTrue();
    write("MATCH (l:Load {id: 201}) SET l.note = 'fragile'");
    Diff diff = check(watched).diffFrom(before);
    assertThat(diff.removed().toIntArray()).containsExactly(1);
    assertThat(diff.added()).containsExactly(List.of(201L, "fragile"));
  }

  @Test
  void theOperatorsReportAnErrorAndItsEnd() {
    Watched watched = watch(MINE + "RETURN l.id, 1000 / l.kg AS share");
    write("MATCH (l:Load {id: 207}) SET l.kg = 0");
    assertThat(check(watched).failure()).isNotNull();
    write("MATCH (l:Load {id: 207}) SET l.kg = 1");
    assertThat(check(watched).rowCount()).isEqualTo(LOADS);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        MINE + "WHERE l.kg > 5000 RETURN l.id, d.name",
        MINE + "WHERE l.kg > 5000 + d.fee RETURN l.id, d.name",
        MINE + "RETURN l.id, l.kg > 5000 AS heavy, d.fee > 100 AS dear"
      })
  void routingHoldsBackWhatLeavesTheRowsAlone(String query) {
    Watched watched = watch(query);
    write("MATCH (l:Load {id: 207}) SET l.kg = 7");
    check(watched);
    assertThat(watched.advances).isOne();
    write("MATCH (l:Load {id: 207}) SET l.kg = 7000");
    check(watched);
    assertThat(watched.advances).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {UNBOUNDED + " LIMIT 1", MINE + "WHERE l.kg > 5000 + d.fee RETURN l.id"})
  void aViewThatIsAlwaysConcernedInVainGoesToTheOperators(String query) {
    Watched watched = watch(query);
    for (int i = 0; i < 400; i++) {
      write("MATCH (l:Load {id: 207}) SET l.kg = " + i % 2);
      var _ = watched.catchUp();
    }
    check(watched);
    assertThat(isHandedOver(watched)).isTrue();
  }

  @Test
  void itsSieveSurvivesTheLossOfAVertexOfItsHead() {
    write("UNWIND range(0, 9) AS i MATCH (d:Desk {id: i}) CREATE (:User {id: i})-[:AT]->(d)");
    Watched watched =
        watch("MATCH (u:User {id: 1})-[:AT]->(:Desk)-[:OWNS]->(l) WHERE l.kg > u.id RETURN l.id");
    write(
        "MATCH (u:User {id: 1}), (d:Desk {id: 1}) DETACH DELETE u CREATE (d)-[:OWNS]->(:Load {id: -1})");
    assertThat(check(watched).rowCount()).isZero();
    assertThat(isHandedOver(watched)).isFalse();
  }

  @Test
  void aFirstSecondLabelHasItStartOverAndFollowThatLabel() {
    Watched watched = watch(LIST);
    write(
        "MATCH (me:Desk {id: 1}), (d:Depot {id: 1}) CREATE (me)-[:OWNS]->(:Box {id: 1})-[:TO]->(d)");
    assertThat(check(watched).rowCount()).isEqualTo(LOADS);
    write("MATCH (b:Box) SET b:Load");
    assertThat(check(watched).rowCount()).isEqualTo(LOADS + 1);
    write("MATCH (b:Box) REMOVE b:Load");
    assertThat(check(watched).rowCount()).isEqualTo(LOADS);
    assertThat(isHandedOver(watched)).isFalse();
  }

  @Test
  void aPropertyThatIsNewToTheGraphGetsAPlanThatWatchesOnlyIt() {
    Watched watched = watch(MINE + "RETURN l.id, l.urgent");
    write("MATCH (l:Load {id: 207}) SET l.urgent = true");
    Result before = check(watched);
    planner.review(graph.pinNewest(), 10).forEach(each -> each.adopt().run());
    assertThat(watched.view.isOutdated()).isTrue();
    watched.forget();
    assertThat(check(watched)).isSameAs(before);
    int advances = watched.advances;
    write("MATCH (l:Load {id: 207}) SET l.kg = 7");
    check(watched);
    assertThat(watched.advances).isEqualTo(advances);
    assertThat(planner.review(graph.pinNewest(), 10)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        MINE + "WHERE l.kg < timestamp() RETURN l.id",
        "MATCH (l:Load) WHERE l.kg = 7 RETURN l.id",
        "MATCH (:Desk {id: 1})-[:OWNS]->(:Load)-[:TO]->(:Depot)<-[:TO]-(l) RETURN DISTINCT l.kg"
      })
  void theClockScansAndLargeUnitsAreForTheOperators(String query) {
    assertThat(watch(query).view).isInstanceOf(PlannedView.class);
  }

  @Test
  void aHopOverManyTypesHoldsNoWatchForEachOfThem() {
    String types = IntStream.range(0, 1000).mapToObj(n -> "|T" + n).collect(joining());
    String query = "MATCH (:Desk {id: 1})-[:OWNS%s]-(l) RETURN count(*)";
    assertThat(watch(query.formatted("")).view).isInstanceOf(RowView.class);
    assertThat(watch(query.formatted(types)).mostWatches).isLessThan(20);
  }

  @Test
  void theRowsThatUnionsMultiplyCountAsWork() {
    List<String> names = IntStream.range(0, 12).mapToObj(n -> "x" + n).toList();
    String unions =
        names.stream()
            .map(name -> "CALL { RETURN 1 AS " + name + " UNION ALL RETURN 2 AS " + name + " } ")
            .collect(joining());
    Watched watched =
        watch(
            "MATCH (d:Depot {id: 1}) %s WITH * WHERE %s < d.fee RETURN d.id"
                .formatted(unions, String.join(" + ", names)));
    assertThat(isHandedOver(watched)).isTrue();
  }

  @Test
  void explainNamesTheDriver() {
    assertThat(planner.explain(planner.key(new Member(LIST)), graph.pinNewest()))
        .contains("the rows of one l again");
  }

  private void addLoads(int desk, int first, int count) {
    write(
        """
        MATCH (me:Desk {id: %d}) UNWIND range(%d, %d) AS i MATCH (d:Depot {id: i %% 10})
        CREATE (me)-[:OWNS]->(:Load {id: i, kg: 1 + i %% 1000})-[:TO]->(d)
        """
            .formatted(desk, first, first + count - 1));
  }

  private void write(String statement) {
    assertThat(graph.apply(0, Commit.of(new Change.Cypher(new Member(statement)))))
        .isInstanceOf(Committed.class);
  }

  private Watched watch(String query) {
    views.add(new Watched(planner, planner.key(new Member(query)), graph));
    check(views.getLast());
    return views.getLast();
  }

  /** Advances a view, and compares it with a read, which runs on the operators. */
  private Result check(Watched watched) {
    Result live = watched.catchUp();
    assertThat(live.toMemberResult())
        .isEqualTo(Watched.read(planner, watched.view.key(), graph.pinNewest()).toMemberResult());
    return live;
  }

  private static boolean isHandedOver(Watched watched) {
    return ((RowView) watched.view).isHandedOver();
  }
}
