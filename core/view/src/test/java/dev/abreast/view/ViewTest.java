package dev.abreast.view;

import static dev.abreast.view.Warehouse.SITE;
import static dev.abreast.view.Warehouse.bin;
import static dev.abreast.view.Warehouse.item;
import static dev.abreast.view.Warehouse.link;
import static dev.abreast.view.Warehouse.put;
import static dev.abreast.view.Warehouse.unlink;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.abreast.graph.Snapshot;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Member;
import dev.abreast.model.Vertex;
import dev.abreast.view.terms.ViewKey;
import dev.abreast.view.terms.ViewLimits;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The cases that incremental engines are known to get wrong, and the limits. */
@ParameterizedClass
@EnumSource(Strategy.class)
class ViewTest {
  private static final ViewLimits SMALL = new ViewLimits(10, 1_000_000, 1 << 20);

  @AutoClose private final Warehouse warehouse;

  ViewTest(Strategy strategy) {
    warehouse = new Warehouse(8, strategy.planner(SMALL));
  }

  @Test
  void oneCommitThatChangesBothHopsCountsThePathOnce() {
    Watched paths = warehouse.watch("MATCH (:Site {id: 1})-[:HAS]->(i)-[:IN]->() RETURN count(*)");

    warehouse.commit(
        put(item(9), Map.of()), link(SITE, "HAS", item(9)), link(item(9), "IN", bin(0)));
    assertThat(paths.catchUp().rows()).containsExactly(List.of(9L));

    warehouse.commit(unlink(SITE, "HAS", item(9)), unlink(item(9), "IN", bin(0)));
    assertThat(paths.catchUp().rows()).containsExactly(List.of(8L));
  }

  @Test
  void anUpdateThatMovesARowOutOfASelfJoinRemovesItFromBothSides() {
    Watched pairs =
        warehouse.watch("MATCH (a:Item), (b:Item) WHERE a.bin = b.bin AND a <> b RETURN count(*)");
    assertThat(pairs.view.result().rows()).containsExactly(List.of(24L));

    warehouse.commit(put(item(0), Map.of("bin", 9L)));

    assertThat(pairs.catchUp().rows()).containsExactly(List.of(18L));
  }

  @Test
  void anEmptiedGroupGoesButAnAggregateWithNoKeysStays() {
    Watched byBin = warehouse.watch("MATCH (b:Bin)<-[:IN]-() RETURN b.id, count(*)");
    Watched overall = warehouse.watch("MATCH (:Bin {id: 0})<-[:IN]-() RETURN count(*)");

    warehouse.commit(unlink(null, "IN", bin(0)));

    assertThat(byBin.catchUp().rows()).containsExactly(List.of(1L, 4L));
    assertThat(overall.catchUp().rows()).containsExactly(List.of(0L));
  }

  @Test
  void aCountOverChainedOptionalMatchesLeavesZero() {
    Watched watched =
        warehouse.watch(
            "MATCH (s:Site) OPTIONAL MATCH (s)-[:LENT]->(i) OPTIONAL MATCH (i)-[:IN]->(b)"
                + " RETURN count(i), count(b)");
    assertThat(watched.view.result().rows()).containsExactly(List.of(0L, 0L));

    warehouse.commit(link(SITE, "LENT", item(3)));

    assertThat(watched.catchUp().rows()).containsExactly(List.of(1L, 1L));
  }

  @Test
  void editingTheLastRowOfARankingKeepsItsLength() {
    Watched top = warehouse.watch("MATCH (i:Item) RETURN i.id ORDER BY i.price LIMIT 2");

    warehouse.commit(put(item(1), Map.of("price", 100L)));

    assertThat(top.catchUp().rows()).containsExactly(List.of(0L), List.of(2L));
  }

  @Test
  void aFloatSumForgetsAValueThatLeft() {
    Watched sum = warehouse.watch("MATCH (i:Item) RETURN sum(i.weight)");
    warehouse.commit(put(item(0), Map.of("weight", 0.1)), put(item(1), Map.of("weight", 1e300)));
    sum.catchUp();

    warehouse.commit(new Change.Delete(item(1)));

    assertThat(sum.catchUp().rows()).containsExactly(List.of(0.1));
  }

  @Test
  void aVertexDeletedAndMadeAgainInOneBatchHasOnlyItsNewProperties() {
    String query = "MATCH (i:Item {id: 2}) OPTIONAL MATCH (i)-[r]-() RETURN i, count(r)";
    Watched watched = warehouse.watch(query);

    warehouse.commit(new Change.Delete(item(2)));
    warehouse.commit(put(item(2), Map.of("price", 5L)));

    assertThat(watched.catchUp().rows())
        .containsExactly(List.of(new Vertex(item(2), Map.of("price", 5L)), 0L));
  }

  @Test
  void anErrorGoesWithTheRowThatRaisedIt() {
    Watched watched = warehouse.watch("MATCH (i:Item) WHERE i.id < 2 RETURN 6 / i.price");
    assertThat(watched.view.result().failure().code()).isEqualTo(ErrorCode.QUERY_FAILED);

    warehouse.commit(put(item(0), Map.of("price", 2L)));

    assertThat(watched.catchUp().rows()).containsExactly(List.of(3L), List.of(6L));
  }

  @Test
  void anErrorInAConditionCountsOnlyForARowThatThePatternKeeps() {
    Watched watched =
        warehouse.watch("MATCH (i:Item)-[:SOLD]->() WHERE 6 / i.price > 0 RETURN i.id");
    assertThat(watched.view.result().failure()).isNull();

    warehouse.commit(link(item(0), "SOLD", SITE));

    assertThat(watched.catchUp().failure().code()).isEqualTo(ErrorCode.QUERY_FAILED);
  }

  @Test
  void aResultComesBackFromTooManyRows() {
    Watched watched =
        warehouse.watch("MATCH (i:Item) UNWIND range(1, i.price * 50) AS x RETURN i.id, x");
    assertThat(watched.view.result().failure().code()).isEqualTo(ErrorCode.TOO_MANY_ROWS);

    for (int i = 1; i < 8; i++) {
      warehouse.commit(put(item(i), Map.of("price", 0L)));
      watched.catchUp();
    }

    assertThat(watched.view.result().failure()).isNull();
    assertThat(watched.view.result().rows()).isEmpty();
  }

  @Test
  void aSortKeyThatIsNotShownCanChangeWithoutChangingTheResult() {
    Watched watched = warehouse.watch("MATCH (i:Item) RETURN i.bin ORDER BY i.price");
    Result before = watched.view.result();

    warehouse.commit(put(item(0), Map.of("price", 2.5)));

    assertThat(watched.catchUp()).isSameAs(before);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UNWIND range(1, 2000) AS x UNWIND range(1, 2000) AS y RETURN count(*)",
        "MATCH (a)-[*1..16]-(b), (c)-[*1..16]-(d) RETURN count(*)",
        "RETURN size([x IN range(1, 9000) WHERE any(y IN range(1, 9000) WHERE x < 0)])",
        "WITH range(1, 10000) AS l UNWIND l AS x RETURN count(DISTINCT l)",
        "WITH reduce(s = 'a', i IN range(1, 16) | s + s) AS s"
            + " RETURN size([x IN range(1, 9000) WHERE s =~ '.*c'])",
        "UNWIND range(1, 300) AS x UNWIND range(1, 300) AS y RETURN count(DISTINCT x * 1000 + y + 0.1)",
        "WITH reduce(s = 'a', i IN range(1, 16) | s + s) AS s RETURN size([s + 1, s + 2, s + 3, s + 4, s + 5, s + 6, s + 7, s + 8])",
        "RETURN [x IN [1] | COUNT { UNWIND range(1, 900) AS y UNWIND range(x, 900) AS z RETURN z }]",
      })
  void aRunawayQueryIsTooExpensiveAndLeavesNoWatch(String query) {
    Watched watched = new Watched(warehouse.planner, warehouse.key(query), warehouse.graph);

    assertThatExceptionOfType(AbreastException.class)
        .isThrownBy(watched::catchUp)
        .satisfies(failure -> assertThat(failure.code()).isEqualTo(ErrorCode.TOO_EXPENSIVE));
    assertThat(watched.watchCount()).isZero();
  }

  @Test
  void walkingAListByIndexIsNotQuadratic() {
    String query = "WITH range(1, 5000) AS l UNWIND range(0, size(l) - 1) AS i RETURN max(l[i])";

    assertThat(warehouse.read(query).rows()).containsExactly(List.of(5000L));
  }

  @Test
  void anAdvanceThatWasAbandonedIsStartedOver() {
    String query = "MATCH (i:Item)-[:IN]->(b) RETURN b.id, sum(i.price)";
    Watched watched = warehouse.watch(query);
    Snapshot first = warehouse.graph.pinNewest();
    warehouse.commit(put(item(0), Map.of("price", 50L)));
    watched.view.begin(null, first, first.timeMillis(), Map.of());
    assertThat(watched.view.proceed(1)).isFalse();
    Snapshot second = warehouse.graph.pinNewest();

    watched.view.begin(first, second, second.timeMillis(), Map.of());

    assertThat(watched.view.proceed(Long.MAX_VALUE)).isTrue();
    assertThat(watched.view.result().rows()).isEqualTo(warehouse.read(query).rows());
    watched.close();
  }

  @Test
  void aLiteralAndAParameterOfTheSameValueNameTheSameView() {
    ViewKey inline = warehouse.key("MATCH (i:Item {id: 3}) RETURN i.price AS p");
    Member given = new Member("match (i:Item {id:$x})\nreturn i.price as p", Map.of("x", 3L));

    assertThat(warehouse.planner.key(given)).isEqualTo(inline);
    assertThat(warehouse.key("MATCH (i:Item {id: 3.0}) RETURN i.price AS p")).isNotEqualTo(inline);
    assertThat(warehouse.key("MATCH (i:Item {id: 3}) RETURN i.price AS q")).isNotEqualTo(inline);
  }

  @Test
  void theExplanationShowsTheStepsWhatTheyWatchAndWhatIsShared() {
    ViewKey key =
        warehouse.key(
            "MATCH (b:Bin)<-[:IN]-(i:Item {kind: 'k1'}) WITH b, sum(i.price) AS worth"
                + " WHERE worth > 5 RETURN b.size AS size ORDER BY size DESC LIMIT 3");

    assertThat(warehouse.planner.explain(key, warehouse.graph.pinNewest()))
        .isEqualTo(
            """
            shared by every view that begins this way:
              seek (i:Item) by kind = $0
                  watches that value of Item.kind; price of any Item there
              expand (i)-[_1:IN]->(b:Bin)
                  watches outgoing IN edges, by walking back from each
              aggregate sum(i.price) by b
              visit (b)
                  watches size of each vertex found
              share the rows
            take sum(i.price), b, b.size from the shared part
                watches the shared part
            filter sum(i.price) > $1
            sort by size DESC limit $2
            $0 = "k1"
            $1 = 5
            $2 = 3
            """);
  }
}
