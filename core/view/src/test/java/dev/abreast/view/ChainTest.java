package dev.abreast.view;

import static dev.abreast.view.Warehouse.bin;
import static dev.abreast.view.Warehouse.item;
import static dev.abreast.view.Warehouse.link;
import static dev.abreast.view.Warehouse.put;
import static dev.abreast.view.Warehouse.unlink;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Change;
import dev.abreast.model.VertexId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a view keeps and does where one lookup follows several hops. */
@ParameterizedClass
@EnumSource(Strategy.class)
final class ChainTest {
  private static final int ITEMS = 10_000;
  private static final int MAKERS = 20;
  private static final String OF_THE_SITE = "MATCH (:Site {id: 1})-[:HAS]->(i:Item)";

  @AutoClose private final Warehouse warehouse;

  ChainTest(Strategy strategy) {
    warehouse = new Warehouse(ITEMS, strategy.planner());
  }

  @Test
  void hopsThatFindOneEdgeKeepNoRowsAndNoWatches() {
    for (String start : List.of(OF_THE_SITE, "MATCH (i:Item {kind: 'k1'})")) {
      String query = start + "-[:IN]->(b:Bin) RETURN sum(i.price * b.size)";
      Watched watched = warehouse.watch(query);
      long work = watched.workWithParts();
      for (int i = 0; i < 120; i++) {
        warehouse.changeALittle();
        watched.catchUp();
      }

      assertAgrees(watched, query);
      assertThat(watched.workWithParts() - work).isLessThan(ITEMS);
      assertThat(watched.mostWatches).isBetween(1, 5);
      assertThat(watched.view.memoryBytes()).isLessThan(4000);
      watched.close();
    }
  }

  @Test
  void aSubqueryOfHopsThatFindOneEdgeKeepsNothing() {
    for (String rest :
        List.of(
            " OPTIONAL MATCH (i)-[:IN]->(b:Bin) RETURN count(i), sum(b.size)",
            " RETURN sum(i.price * COUNT { (i)-[:IN]->(:Bin) })")) {
      Watched watched = warehouse.watch(OF_THE_SITE + rest);
      for (int i = 0; i < 60; i++) {
        warehouse.changeALittle();
        watched.catchUp();
      }

      assertAgrees(watched, OF_THE_SITE + rest);
      assertThat(watched.mostWatches).isBetween(1, 5);
      assertThat(watched.bytesWithParts()).isLessThan(4000);
    }
  }

  @Test
  void aChainGoesOnFromAHubWithNoRowsAndHearsOfItsEdges() {
    addMakers();
    String query =
        OF_THE_SITE
            + "-[:BY]->(m:Maker) OPTIONAL MATCH (m)-[:SUPPLIES]->(s) RETURN s.id, sum(i.price * size(m.land))";
    warehouse.commit(link(maker(2), "SUPPLIES", Warehouse.SITE));
    Watched watched = warehouse.watch(query);
    long work = watched.workWithParts();

    warehouse.commit(link(maker(3), "SUPPLIES", Warehouse.SITE));
    watched.catchUp();

    assertAgrees(watched, query);
    assertThat(watched.workWithParts() - work).isBetween(1L, work / 3);
    assertThat(watched.bytesWithParts()).isLessThan(4000);
  }

  @Test
  void aSeekOfOneIdKeepsItsRowsOnlyOnceThatVertexHasComeOrGone() {
    String query =
        OF_THE_SITE + " OPTIONAL MATCH (m:Maker {id: 1}) WHERE m.id + i.id > 9 RETURN count(m)";
    Watched watched = warehouse.watch(query);
    long leanBytes = watched.view.memoryBytes();

    for (Change change : List.of(put(maker(1), Map.of()), new Change.Delete(maker(1)))) {
      warehouse.commit(change);
      watched.catchUp();
      assertAgrees(watched, query);
    }

    assertThat(watched.view.memoryBytes()).isGreaterThan(leanBytes + ITEMS);
    watched.close();
  }

  @Test
  void anAggregateOfTheWholeGraphKeepsNoMatches() {
    addMakers();
    Watched watched =
        warehouse.watch("MATCH (:Bin)<-[:IN]-(i:Item)-[:BY]->(m:Maker) RETURN m.id, sum(i.price)");

    assertThat(watched.view.result().rows()).hasSize(MAKERS);
    assertThat(watched.mostWatches).isBetween(1, 2 * ITEMS / 4 + 1);
  }

  @Test
  void aHubAtTheEndHasAWatchAndItsChangeReachesEveryWayThere() {
    addMakers();
    String query = OF_THE_SITE + "-[:BY]->(m:Maker) RETURN m.land, count(*)";
    List<Watched> views = Stream.generate(() -> warehouse.watch(query)).limit(4).toList();
    long work = views.getLast().workWithParts();

    warehouse.commit(put(maker(3), Map.of("land", "south")));
    views.forEach(Watched::catchUp);

    views.forEach(view -> assertAgrees(view, query));
    assertThat(views.getLast().mostWatches).isBetween(MAKERS, 2 * MAKERS);
    assertThat(views.getLast().workWithParts() - work).isLessThan(work / 3);
  }

  @Test
  void behindARankingAHubsChangeCostsAsMuchAsTheRowsThatAreShown() {
    addMakers();
    String query =
        OF_THE_SITE + "-[:BY]->(m:Maker) RETURN m.land, i.price ORDER BY i.price LIMIT 60";
    Watched watched = warehouse.watch(query);
    long work = watched.workWithParts();

    warehouse.commit(put(maker(3), Map.of("land", "south")));
    watched.catchUp();

    assertAgrees(watched, query);
    assertThat(watched.mostWatches).isBetween(MAKERS, 2 * MAKERS);
    assertThat(watched.workWithParts() - work).isLessThan(200);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "-[:BY]->(m:Maker) RETURN m.land, count(*)",
        " WITH DISTINCT i MATCH (i)-[:BY]->(m:Maker) RETURN m.land, count(*)"
      })
  void aHubsChangeCostsAsMuchAsTheViewsOwnWaysThere(String rest) {
    addMakers();
    var picker = new VertexId("Picker", 1);
    // Of about a thousand items, three are by the maker that changes.
    warehouse.commit(put(picker, Map.of()));
    warehouse.commit(
        IntStream.range(0, 1000)
            .filter(i -> i % MAKERS != 3 || i < 3 * MAKERS)
            .mapToObj(i -> link(picker, "PICKS", item(i)))
            .toArray(Change[]::new));
    String query = "MATCH (:Picker {id: 1})-[:PICKS]->(i:Item)" + rest;
    Watched watched = warehouse.watch(query);
    warehouse.commit(unlink(picker, "PICKS", item(3 + MAKERS)));
    watched.catchUp();
    long work = watched.workWithParts();

    warehouse.commit(put(maker(3), Map.of("land", "south")));
    watched.catchUp();

    assertAgrees(watched, query);
    assertThat(watched.workWithParts() - work).isLessThan(100);
    watched.close();
  }

  @Test
  void aVertexWithManyEdgesBreaksTheChainSoThatEachOfThemStaysCheap() {
    String query = OF_THE_SITE + "-[:IN]->(b:Bin) RETURN sum(i.price * b.size)";
    Watched watched = warehouse.watch(query);
    warehouse.commit(
        IntStream.range(1, 2000).mapToObj(i -> link(item(0), "IN", bin(i))).toArray(Change[]::new));
    watched.catchUp();
    warehouse.commit(unlink(item(0), "IN", bin(1)));
    watched.catchUp();
    long work = watched.workWithParts();

    warehouse.commit(unlink(item(0), "IN", bin(2)));
    watched.catchUp();

    assertAgrees(watched, query);
    assertThat(watched.workWithParts() - work).isLessThan(30);
    watched.close();
  }

  @Test
  void aViewOfARangeDoesNotKeepReadingAllThatLeadsToAHub() {
    addMakers();
    String query = "MATCH (i:Item)-[:BY]->(m:Maker) WHERE i.price < 40 RETURN i.id, m.land";
    Watched watched = warehouse.watch(query);
    long work = watched.workWithParts();

    for (int i = 0; i < 100; i++) {
      warehouse.commit(put(maker(i % MAKERS), Map.of("land", "isle " + i)));
      watched.catchUp();
    }

    assertAgrees(watched, query);
    assertThat(watched.workWithParts() - work).isLessThan(2L * ITEMS);
    watched.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " ORDER BY i.due LIMIT 20"})
  void aViewThatWantsFewOfItsSourcesElementsHearsNothingOfWhatLiesBehindTheOthers(String order) {
    warehouse.commit(put(item(7), Map.of("note", "fragile")));
    for (String start : List.of(OF_THE_SITE, "MATCH (i:Item {kind: 'k1'})")) {
      String query =
          start + "-[:IN]->(b:Bin) WHERE i.note CONTAINS 'rag' RETURN i.id, b.size" + order;
      Watched watched = warehouse.watch(query);
      watched.spendCredit(this::putBack);
      long reached = watched.watchesReached();

      for (int i = 0; i < 100; i++) {
        putBack(i);
        watched.catchUp();
      }

      assertAgrees(watched, query);
      assertThat(watched.watchesReached() - reached).as(start).isBetween(1L, 10L);
      watched.close();
    }
  }

  private void putBack(int item) {
    warehouse.commit(unlink(item(item), "IN", bin(item / 4)));
    warehouse.commit(link(item(item), "IN", bin(item / 4)));
  }

  private void addMakers() {
    List<Change> changes = new ArrayList<>();
    for (int i = 0; i < ITEMS; i++) {
      changes.add(put(maker(i % MAKERS), Map.of("land", "north")));
      changes.add(link(item(i), "BY", maker(i % MAKERS)));
    }
    warehouse.commit(changes.toArray(Change[]::new));
  }

  private static VertexId maker(int id) {
    return new VertexId("Maker", id);
  }

  private void assertAgrees(Watched watched, String query) {
    assertThat(watched.view.result().toMemberResult())
        .isEqualTo(warehouse.read(query).toMemberResult());
  }
}
