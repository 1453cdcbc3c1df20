package dev.abreast.view;

import static dev.abreast.view.Warehouse.SITE;
import static dev.abreast.view.Warehouse.bin;
import static dev.abreast.view.Warehouse.item;
import static dev.abreast.view.Warehouse.put;
import static dev.abreast.view.Warehouse.unlink;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Snapshot;
import dev.abreast.model.Change;
import dev.abreast.model.VertexId;
import dev.abreast.view.terms.ViewKey;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What views do and keep, so that a slide into recomputation or into hoarding fails. */
@ParameterizedClass
@EnumSource(Strategy.class)
class WorkTest {
  private static final int ITEMS = 10_000;

  private final Strategy strategy;
  @AutoClose private final Warehouse warehouse;

  WorkTest(Strategy strategy) {
    this.strategy = strategy;
    warehouse = new Warehouse(ITEMS, strategy.planner());
  }

  @ParameterizedTest
  @EnumSource
  void aSmallChangeCostsTheSameOnAHundredTimesTheInput(OperatorCase operator) {
    try (Warehouse small = new Warehouse(ITEMS / 100, strategy.planner())) {
      double few = workOfSmallChanges(operator, small);
      assertThat(few).isPositive();
      assertThat(workOfSmallChanges(operator, warehouse)).isLessThan(1.5 * few);
    }
  }

  /** The mean, over the changes that reach the view. */
  private static double workOfSmallChanges(OperatorCase operator, Warehouse place) {
    Watched watched = place.watch(operator.query);
    long before = watched.workWithParts();
    int reached = 0;
    for (int i = 0; i < 120; i++) {
      long work = watched.workWithParts();
      place.changeALittle();
      watched.catchUp();
      reached += watched.workWithParts() > work ? 1 : 0;
    }
    assertThat(watched.view.result().toMemberResult())
        .isEqualTo(place.read(operator.query).toMemberResult());
    watched.close();
    return (double) (watched.workWithParts() - before) / Math.max(1, reached);
  }

  @Test
  void aWriteWakesOnlyViewsThatReadThatPropertyOfThatVertex() {
    Watched prices = warehouse.watch("MATCH (:Bin {id: 0})<-[:IN]-(i:Item) RETURN i.price");
    Watched kinds = warehouse.watch("MATCH (:Bin {id: 0})<-[:IN]-(i:Item) RETURN i.kind");
    Watched others = warehouse.watch("MATCH (:Bin {id: 1})<-[:IN]-(i:Item) RETURN i.price");
    Watched scan = warehouse.watch("MATCH (i:Item) RETURN max(i.due)");

    warehouse.commit(put(item(0), Map.of("price", 77L)));
    List.of(prices, kinds, others, scan).forEach(Watched::catchUp);

    assertThat(List.of(prices, kinds, others, scan))
        .map(w -> w.advances)
        .containsExactly(2, 1, 1, 1);
  }

  @Test
  void aViewOfAPropertyThatNobodyHadSetNarrowsItsWatchOnceOneIs() {
    Watched watched = warehouse.watch("MATCH (i:Item {id: 0}) RETURN i.note");
    warehouse.commit(put(item(0), Map.of("note", "fragile")));
    assertThat(watched.catchUp().rows()).containsExactly(List.of("fragile"));
    assertThat(watched.advances).isEqualTo(2);
    // A row view narrows its watch by a new plan, with which it starts over once.
    int restarts = watched.view instanceof RowView ? 1 : 0;
    if (restarts > 0) {
      watched.review();
    }

    warehouse.commit(put(item(0), Map.of("price", 77L)));
    watched.catchUp();

    assertThat(watched.advances).isEqualTo(2 + restarts);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (s:Site)-[:HAS]->(i:Item)-[:IN]->(b:Bin {id: 7}) RETURN s.name, i.id",
        "MATCH (b:Bin)<-[:IN]-(i:Item)<-[:HAS]-(s:Site) WHERE 7 = b.id RETURN s.name, i.id",
        "MATCH (s)-[:HAS]->(i), (i)-[:IN]->(b:Bin) WHERE b.id IN [7, 7.0, 'x'] RETURN s.name, i.id",
        "MATCH (b:Bin)<-[:IN]-(i:Item {bin: 7}) RETURN b.size, i.id",
        "MATCH (s:Site {id: 1})-[:HAS]->(i)-[:IN]->(b:Bin {id: 7}) RETURN s.name, i.id",
        "MATCH (i:Item)-[:IN]->(b {id: 7}) RETURN b.size, i.id",
      })
  void aPatternStartsFromItsCheapestAnchorHoweverItIsWritten(String query) {
    Watched watched = warehouse.watch(query);

    assertThat(watched.view.result().rowCount()).isEqualTo(4);
    assertThat(watched.view.work()).isLessThan(100);
  }

  @Test
  void aHubIsWalkedRatherThanACommonValueButNotRatherThanARareOne() {
    warehouse.commit(
        IntStream.range(0, 40)
            .mapToObj(i -> put(new VertexId("Site", i + 2), Map.of()))
            .toArray(Change[]::new));

    assertThat(
            warehouse
                .watch("MATCH (:Site {id: 2})-[:HAS]->(i:Item {kind: 'k1'}) RETURN i")
                .view
                .work())
        .isLessThan(100);
    assertThat(
            warehouse
                .watch("MATCH (:Site {id: 1})-[:HAS]->(i:Item {price: 7}) RETURN i")
                .view
                .work())
        .isLessThan(100);
  }

  @Test
  void aViewThatNoLongerReadsMuchOfALabelStopsWatchingAllOfIt() {
    Watched watched = warehouse.watch("MATCH (:Site {id: 1})-[:HAS]->(i:Item) RETURN sum(i.price)");
    for (int i = 1; i < ITEMS; i += 50) {
      warehouse.commit(
          IntStream.range(i, Math.min(ITEMS, i + 50))
              .mapToObj(each -> unlink(SITE, "HAS", item(each)))
              .toArray(Change[]::new));
      watched.catchUp();
    }
    int advances = watched.advances;

    warehouse.commit(put(item(1), Map.of("price", 5L)));

    assertThat(watched.catchUp().rows()).containsExactly(List.of(0L));
    assertThat(watched.advances).isEqualTo(advances);
  }

  @Test
  void aViewThatBeganWithoutItsIndexTakesItUp() {
    ViewKey key = warehouse.key("MATCH (i:Item {bin: 7}) RETURN i.price");
    Watched watched = new Watched(warehouse.planner, key, warehouse.graph);
    assertThat(watched.catchUp().rowCount()).isEqualTo(4);
    watched.buildIndexes();
    warehouse.commit(put(item(0), Map.of("bin", 7.0)));
    assertThat(watched.catchUp().rowCount()).isEqualTo(5);

    warehouse.commit(put(item(100), Map.of("price", 1L)));
    watched.catchUp();

    assertThat(watched.advances).isEqualTo(2);
  }

  @Test
  void aRankingKeepsNeitherItsPathsNorAWatchForEach() {
    Watched watched = warehouse.watch(OperatorCase.TOP_K.query.replace("(i)", "(i:Item)"));

    assertThat(watched.view.memoryBytes()).isLessThan(ITEMS * 2);
    assertThat(watched.watchCount()).isEqualTo(2);
  }

  @Test
  void viewsThatWalkOneHubAtOneRevisionShareTheWalkButNotTheirConditions() {
    try (Warehouse small = new Warehouse(50, strategy.planner())) {
      String query = "MATCH (s:Site {id: 1})-[h:HAS]->(i:Item) WHERE s.open AND h.rank <> ";
      List<Watched> views =
          IntStream.range(0, 5)
              .mapToObj(i -> small.watch(query + i + " RETURN sum(i.price)"))
              .toList();
      for (boolean open : new boolean[] {true, false, true}) {
        small.commit(
            put(SITE, Map.of("open", open)), put(item(9), Map.of("price", open ? 9L : 0L)));
        Snapshot now = small.graph.pinNewest();
        for (int i = 0; i < views.size(); i++) {
          assertThat(views.get(i).advanceTo(now).rows())
              .containsExactly(List.of(open ? 1225L - i : 0));
        }
      }
      small.commit(put(item(9), Map.of("price", 19L)));
      assertThat(views.getLast().catchUp().rows()).containsExactly(List.of(1231L));
      views.forEach(Watched::close);
    }
  }

  @Test
  void aRankingWhoseTopKeepsLeavingStartsOverOnlyAFewTimes() {
    Watched watched = warehouse.watch("MATCH (i:Item) RETURN i.id ORDER BY i.price + 1 LIMIT 1");
    long firstWork = watched.view.work();

    for (int i = 0; i < 2000; i++) {
      assertThat(watched.catchUp().rows()).containsExactly(List.of((long) i));
      warehouse.commit(new Change.Delete(item(i)));
    }

    assertThat(watched.view.work()).isLessThan(8 * firstWork);
  }

  @Test
  void viewsThatFilterOneAggregateShareItAndKeepNothingOfIt() {
    String query =
        "MATCH (i:Item)-[:IN]->(b) WITH b, sum(i.price) AS worth WHERE worth > b.size + ";
    Watched some = warehouse.watch(query + "39950 RETURN b.id, worth");
    Watched none = warehouse.watch(query + "50000 RETURN b.id, worth");

    assertThat(some.view.parts()).hasSize(1).isEqualTo(none.view.parts());
    assertThat(some.view.result().rowCount()).isEqualTo(3);
    assertThat(some.view.memoryBytes()).isLessThan(2_000);
    assertThat(some.watchCount()).isZero();
  }

  @Test
  void anOuterRowThatChangesDoesNotRunItsSubqueryAgain() {
    Watched watched = warehouse.watch("MATCH (s:Site) RETURN s.name, COUNT { (s)-[:HAS]->() }");
    long before = watched.view.work();

    warehouse.commit(put(SITE, Map.of("name", "south")));

    assertThat(watched.catchUp().rows()).containsExactly(List.of("south", (long) ITEMS));
    assertThat(watched.view.work() - before).isLessThan(50);
  }

  @Test
  void aPropertyReadAfterAnAggregationDoesNotRedoItsGroup() {
    Watched watched =
        warehouse.watch("MATCH (s:Site {id: 1})-[:HAS]->() WITH s, count(*) AS n RETURN s.name, n");
    long before = watched.view.work();

    warehouse.commit(put(SITE, Map.of("name", "south")));

    assertThat(watched.catchUp().rows()).containsExactly(List.of("south", (long) ITEMS));
    assertThat(watched.view.work() - before).isLessThan(50);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (i:Item) WHERE i.due < timestamp() RETURN count(*)",
        "MATCH (i:Item) WHERE timestamp() - i.due >= 1 RETURN count(*)",
        "MATCH (i:Item) WHERE (timestamp() - i.due) / 1000.0 > 0 RETURN count(*)",
        "WITH timestamp() AS now MATCH (i:Item) WHERE now > i.due RETURN count(*)",
        "MATCH (i:Item) WITH i.due - timestamp() AS slack WHERE slack < 0 RETURN count(*)",
      })
  void timeWakesAViewAtItsThresholdAndCostsOnlyTheRowsThatPassIt(String query) {
    Watched watched = warehouse.watch(query);
    long firstDue = Warehouse.START_MILLIS + 1_000_000;
    // A view that keeps only what is soon due looks ahead every ten seconds.
    for (int looks = 0; watched.view.nextThresholdMillis() <= firstDue; looks++) {
      assertThat(looks).isLessThan(100);
      warehouse.timeMillis = watched.view.nextThresholdMillis();
      warehouse.commit();
      assertThat(watched.catchUp().rows()).containsExactly(List.of(0L));
    }
    assertThat(watched.view.nextThresholdMillis()).isEqualTo(firstDue + 1);
    long before = watched.view.work();

    warehouse.timeMillis = firstDue + 15;
    warehouse.commit();

    assertThat(watched.catchUp().rows()).containsExactly(List.of(2L));
    assertThat(watched.view.nextThresholdMillis()).isEqualTo(firstDue + 21);
    assertThat(watched.view.work() - before).isLessThan(50);
  }

  @ParameterizedTest
  @EnumSource
  void aFirstEvaluationStopsWhenItsBudgetIsSpent(OperatorCase operator) {
    Snapshot snapshot = warehouse.graph.pinNewest();
    View view = warehouse.planner.read(warehouse.key(operator.query), snapshot);
    view.begin(null, snapshot, snapshot.timeMillis(), Map.of());

    assertThat(view.proceed(500)).isFalse();
    assertThat(view.work()).isBetween(500L, 2_000L);
  }

  @Test
  void stateThatComesAndGoesLeavesNoMemoryAndNoWatchBehind() {
    for (OperatorCase operator : OperatorCase.values()) {
      try (Warehouse small = new Warehouse(40, strategy.planner())) {
        Watched watched = small.watch(operator.query);
        for (int i = 0; i < 60; i++) {
          small.changeALittle();
          watched.catchUp();
        }
        for (int i = 0; i < 40; i++) {
          small.commit(new Change.Delete(item(i)), new Change.Delete(bin(i / 4)));
          watched.catchUp();
        }
        long bytes = watched.view.memoryBytes();
        int watches = watched.watchCount();
        Watched fresh = small.watch(operator.query);
        if (watched.view instanceof RowView rows && rows.isHandedOver()) {
          // A new view would be a row view, so this one starts over to be compared with.
          fresh = watched;
          fresh.forget();
          fresh.catchUp();
        }
        // A count that was once large leaves its column a byte wider.
        assertThat(bytes - fresh.view.memoryBytes())
            .as("%s", operator)
            .isBetween(0L, operator == OperatorCase.UNWIND ? 1L : 0L);
        assertThat(watches).as("%s", operator).isEqualTo(fresh.watchCount());
        watched.close();
      }
    }
  }

  @Test
  void aChangeToAllTheInputCostsNoMoreThanAFewEvaluations() {
    Watched watched = warehouse.watch(OperatorCase.TWO_HOPS.query);
    long firstWork = watched.view.work();

    for (long price = 0; price < 20; price++) {
      Map<String, Object> change = Map.of("price", -price);
      warehouse.commit(
          IntStream.range(0, ITEMS).mapToObj(i -> put(item(i), change)).toArray(Change[]::new));
    }

    assertThat(watched.catchUp().rows()).hasSize(ITEMS).containsOnly(List.of(-19L, 4L));
    assertThat(watched.view.work()).isLessThan(3 * firstWork);
  }

  @Test
  void anAgeInWholeMinutesIsComputedAgainOnlyWhenItChanges() {
    for (String age :
        List.of(
            "(timestamp() - i.price) / 60000",
            "toInteger((timestamp() - i.price) / 60000.0)",
            "floor((timestamp() - i.price) / 60000.0)")) {
      Watched watched = warehouse.watch("MATCH (i:Item {id: 7}) RETURN " + age + " AS age");

      assertThat(watched.view.nextThresholdMillis()).as(age).isEqualTo(17 * 60_000 + 7);
    }
    Watched exact = warehouse.watch("MATCH (i:Item {id: 7}) RETURN (timestamp() - i.price) / 6.0");
    assertThat(exact.view.nextThresholdMillis()).isEqualTo(Warehouse.START_MILLIS + 1);
  }

  @Test
  void aHopOverManyTypesHoldsOneWatchForEachVertex() {
    String types = IntStream.range(0, 1000).mapToObj(n -> "T" + n).collect(Collectors.joining("|"));
    Watched many = warehouse.watch("MATCH (:Bin {id: 0})<-[:IN|" + types + "]-(i) RETURN count(*)");
    Watched one = warehouse.watch("MATCH (:Bin {id: 0})<-[:IN]-(i) RETURN count(*)");
    assertThat(many.view.result().rows()).isEqualTo(one.view.result().rows());
    assertThat(many.watchCount()).isEqualTo(one.watchCount());
  }

  @Test
  void aReadOfRepeatedRowsMeasuresThemOnce() {
    Result result =
        warehouse.read("WITH range(1, 100000) AS list MATCH (i:Item) WHERE i.id < 50 RETURN list");
    assertThat(result.rowCount()).isEqualTo(50);
    assertThat(result.bytes()).isBetween(1_000_000L, 5_000_000L);
  }
}
