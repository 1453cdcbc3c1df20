package dev.abreast.view;

import static dev.abreast.view.Warehouse.SITE;
import static dev.abreast.view.Warehouse.bin;
import static dev.abreast.view.Warehouse.item;
import static dev.abreast.view.Warehouse.link;
import static dev.abreast.view.Warehouse.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.EdgeId;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Member;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries that look as if a shortcut served them, but break what it assumes. */
final class AssumptionsTest {
  private static final VertexId ANN = new VertexId("User", 1);
  private static final String TOTALS = "MATCH (i:Item)-[:IN]->(b:Bin) WITH b, sum(i.price) AS t ";
  private static final String MARKED = "EXISTS { (:User {mail: $auth.mail})-[:MARKS]->(b) }";

  @AutoClose private final Warehouse warehouse = new Warehouse(400);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "h.rank = $r",
        "h.rank IN [$r, 1000]",
        "(h.rank = $r OR h.rank = 1000)",
        "h.rank = $auth.r",
        "h.rank IN [$auth.r, 1000]",
        "(h.rank = $auth.r OR h.rank = 1000)"
      })
  void anEdgeThatIsSoughtBesideAClaimComesAndGoes(String seek) {
    IntStream.range(0, 400).forEach(i -> rank(i, i));
    Watched view =
        watch(
            "MATCH (i:Item)-[h:IN]->(:Bin) WHERE "
                + seek
                + " AND i.kind IN $auth.kinds RETURN i.id",
            Map.of("r", 7L, "auth.r", 7L, "auth.kinds", List.of("k1")));

    assertThat(planOf(view)).contains("seek -[h:IN]-> by rank");

    rank(1, 7);
    assertRows(view, "[[1], [7]]");
    rank(4, 7);
    assertRows(view, "[[1], [4], [7]]");
    rank(7, 8);
    assertRows(view, "[[1], [4]]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aTotalBehindAPermissionCrossesItsThreshold(boolean isGrant) {
    warehouse.commit(
        put(ANN, Map.of("mail", "ann")), put(bin(500), Map.of()), link(ANN, "MARKS", bin(500)));
    Watched view =
        watch(
            TOTALS + "WHERE t > $least AND " + (isGrant ? "" : "NOT ") + MARKED + " RETURN b.id",
            Map.of("least", 5000L, "auth.mail", "ann"));

    warehouse.commit(put(item(500), Map.of("price", 1L)), link(item(500), "IN", bin(500)));
    assertRows(view, "[]");
    warehouse.commit(put(item(500), Map.of("price", 6000L)));
    assertRows(view, isGrant ? "[[500]]" : "[]");
  }

  @Test
  void aViewKeepsNothingOfTheRowsThatFailItsGate() {
    Watched view =
        watch(
            "MATCH (i:Item) OPTIONAL MATCH (i)-[:IN]->(b) WITH b, sum(i.price) AS t"
                + " WHERE t > $least AND b.size > 1 RETURN b.id",
            Map.of("least", 5000L));

    assertThat(planOf(view)).containsSubsequence("from the shared part", "filter ", "visit (b)");
    assertThat(view.watchCount()).isZero();
  }

  @Test
  void aSharedRankingComputesWithTheParameterOfItsLimit() {
    warehouse.commit(put(ANN, Map.of()), link(ANN, "MARKS", bin(3)));
    warehouse.commit(
        link(item(0), "IN", bin(3)), link(item(1), "IN", bin(3)), link(item(0), "IN", bin(2)));
    IntStream.range(4, 40)
        .forEach(i -> warehouse.commit(Warehouse.unlink(item(4 * i), "IN", bin(i))));

    Watched view =
        watch(
            """
            MATCH (me:User {id: $me}) MATCH (b:Bin)
            WITH me, b, COUNT { (b)<-[:IN]-() } AS n, [(b)<-[:IN]-(i) | i.id] AS items ORDER BY n DESC
            RETURN collect([b.id, items[..$k], EXISTS { (me)-[:MARKS]->(b) }])[..$k]
            """,
            Map.of("me", 1L, "k", 2L));

    assertThat(view.view.parts()).hasSize(1);
    assertRows(view, "[[[[3, [0, 1], true], [2, [0, 8], false]]]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "elementId(h) = $e",
        "elementId(h) IN [$e]",
        "(elementId(h) = $e OR elementId(h) = '')",
        "any(e IN [$e] WHERE e = elementId(h))"
      })
  void anEdgeIsFoundByItsElementId(String test) {
    Object name =
        warehouse
            .read("MATCH ()-[h {rank: 7}]->() RETURN elementId(h)")
            .rows()
            .getFirst()
            .getFirst();

    assertRows(
        watch("MATCH ()-[h:HAS]->() WHERE " + test + " RETURN h.rank", Map.of("e", name)), "[[7]]");
  }

  @Test
  void aBranchThatIsNotTakenIsNotShared() {
    warehouse.commit(put(ANN, Map.of()), link(ANN, "AT", SITE));
    for (int i = 2; i < 10; i++) {
      var other = new VertexId("User", i);
      warehouse.commit(put(other, Map.of()), link(other, "AT", SITE));
    }

    Watched view =
        watch(
            """
            MATCH (me:User {id: $me})-[:AT]->(s:Site) WITH s, COUNT { (me)-[:MARKS]->() } AS own
            RETURN s.name, CASE WHEN own IS NOT NULL THEN own ELSE COUNT { (s)-[:HAS]->(i) WHERE 9 / i.price > 1 } END
            """,
            Map.of("me", 1L));

    assertRows(view, "[[north, 0]]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRankingTellsApartTheStringsThatItsIndexDoesNot(boolean descends) {
    for (int i = 0; i < 400; i++) {
      boolean isPadded = descends ? i % 133 != 50 : i % 133 == 0;
      warehouse.commit(put(item(i), Map.of("code", isPadded ? "A1\0" : "A1")));
    }

    String order = descends ? "i.code DESC, i.price" : "i.code, i.price DESC";
    Watched view = watch("MATCH (i:Item) RETURN i.id ORDER BY " + order + " LIMIT 2", Map.of());

    assertRows(view, descends ? "[[0], [1]]" : "[[398], [397]]");
  }

  /** Another plan of the same query might not build it, and would give rows. */
  @Test
  void aValueThatIsTooLargeIsNoResult() {
    String query =
        "MATCH (i:Item) RETURN max(size(%s))".formatted(Collections.nCopies(40, "i.text"));
    Watched view = watch(query, Map.of());

    warehouse.commit(put(item(1), Map.of("text", "x".repeat(500_000))));

    for (ThrowingCallable way :
        List.<ThrowingCallable>of(view::catchUp, () -> warehouse.read(query))) {
      assertThatThrownBy(way)
          .hasMessageContaining("a value is too large")
          .isInstanceOfSatisfying(
              AbreastException.class,
              refusal -> assertThat(refusal.failure().code()).isEqualTo(ErrorCode.TOO_EXPENSIVE));
    }
  }

  /** A total sees no rows before its shared parts have come, or its ranking has found any. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (:User {id: $me})-[:WATCH]->(:Depot)<-[:OF]-(i:Invoice)",
        "MATCH (i:Invoice) WHERE EXISTS { (i)-[:PAID]->() } WITH i ORDER BY i.no LIMIT 1"
      })
  void aValueThatIsTooLargeOnlyOnTheWayEndsNothing(String invoices) {
    for (int i = 0; i < 1000; i++) {
      var depot = new VertexId("Depot", i % 4);
      var user = new VertexId("User", i / 2);
      var invoice = new VertexId("Invoice", i);
      warehouse.commit(
          put(depot, Map.of()),
          put(user, Map.of()),
          put(invoice, Map.of("no", 9_000_000L + i)),
          link(user, "WATCH", depot),
          link(invoice, "OF", depot),
          link(i == 999 ? invoice : user, "PAID", depot));
    }

    Watched view =
        watch(
            invoices + " RETURN range(coalesce(max(i.no), 0) + 1, $last)",
            Map.of("me", 1L, "last", 9_001_001L));

    assertRows(view, "[[[9001000, 9001001]]]");
  }

  private Watched watch(String query, Map<String, Object> arguments) {
    var view =
        new Watched(
            warehouse.planner,
            warehouse.planner.key(new Member(query, arguments)),
            warehouse.graph);
    view.buildIndexes();
    view.catchUp();
    return view;
  }

  private String planOf(Watched view) {
    return warehouse.planner.explain(view.view.key(), warehouse.graph.pinNewest());
  }

  private void rank(int item, long rank) {
    warehouse.commit(
        new Change.Link(
            new EdgeId(item(item), "IN", bin(item / 4)), Update.setting(Map.of("rank", rank))));
  }

  /** Checks both the live view and a fresh read. */
  private void assertRows(Watched view, String rows) {
    Result read = Watched.read(warehouse.planner, view.view.key(), warehouse.graph.pinNewest());
    assertThat(view.catchUp().toMemberResult()).isEqualTo(read.toMemberResult());
    assertThat(read.rows()).hasToString(rows);
  }
}
