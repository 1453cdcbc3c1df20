package dev.abreast.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Graph;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.EdgeId;
import dev.abreast.model.Member;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A join that filters by claims is served, though its tenant's rows are too many to pair. */
final class TenantJoinsTest {
  private static final int LOADS = 100_000;
  private static final int TRUCKS = 5000;
  private static final String JOIN =
      "MATCH (t:Truck {carrier: $auth.carrier}) MATCH (l:Load {carrier: $auth.carrier}) WHERE ";

  private static final String OWNED = "MATCH (u:User {id: $auth.sub})-[:OWNS]->(t:Truck)";
  private static final String OWN_JOIN = OWNED + " MATCH (l:Load {carrier: $auth.carrier}) WHERE ";

  private final Graph graph = new Graph();
  private final Planner planner = CheapPermissionTest.planner();

  /** Every tenth load is bolt's, and the other tenants are small. */
  TenantJoinsTest() {
    put(
        "Load",
        LOADS,
        i -> Map.of("carrier", i % 10 == 0 ? "bolt" : "c" + i / 100, "due", (long) i));
    put("Truck", TRUCKS, i -> Map.of("carrier", "bolt", "from", 10L * i, "to", 10L * i + 4));
    put("User", 1, _ -> Map.of("carrier", "bolt"));
  }

  @AfterEach
  void close() {
    graph.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        JOIN + "l.due = t.from",
        JOIN + "t.from <= l.due < t.from + 4",
        JOIN + "l.due = t.from OR l.ref = t.to",
        "UNWIND range(0, 49990, 10) AS due MATCH (l:Load {carrier: $auth.carrier, due: due})"
      })
  void aViewFindsTheRowsAndFollowsThem(String match) {
    var watched = new Watched(planner, planner.key(member(match)), graph);
    watched.budget = 10_000;
    assertThat(watched.catchUp().rows()).containsExactly(List.of((long) TRUCKS));

    put("Load", 21, i -> Map.of("carrier", i == 20 ? "bolt" : "acme", "due", (long) i));
    assertThat(watched.catchUp().rows()).containsExactly(List.of(TRUCKS - 2L));
  }

  @Test
  void theScansThatStandInForTheIndexDoNotMakeItsPlanLookDear() {
    put("Load", LOADS, i -> Map.of("carrier", i % 2 == 0 ? "bolt" : "c" + i % 100));
    var watched =
        new Watched(planner, planner.key(member(JOIN + "t.from <= l.due < t.from + 4")), graph);
    watched.budget = 5000;
    watched.buildIndexes();

    assertThat(watched.catchUp().rows()).containsExactly(List.of(2L * TRUCKS));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        OWN_JOIN + "t.from <= l.due < t.to",
        OWN_JOIN + "l.due = t.from AND l.carrier = t.carrier",
        OWNED + ", (l:Load) WHERE l.due = t.from AND l.carrier = u.carrier",
        "MATCH (t:Truck {carrier: $auth.carrier})"
            + " MATCH (:User {id: $auth.sub})-[:MAY]->(l:Load) WHERE t.from <= l.due < t.to"
      })
  void aViewJoinsBySeveralComparisonsWithTheUsersRows(String match) {
    linkUser("OWNS", "Truck", IntStream.range(0, TRUCKS));
    linkUser("MAY", "Load", IntStream.range(0, LOADS).filter(i -> i % 10 == 0 || i % 10 > 4));
    var watched = new Watched(planner, planner.key(member(match)), graph);
    watched.budget = 10_000;
    assertThat(watched.catchUp().rows()).containsExactly(List.of((long) TRUCKS));

    put("Load", 2, i -> Map.of("carrier", "acme", "due", i == 0 ? "soon" : (Object) 10L));
    assertThat(watched.catchUp().rows()).containsExactly(List.of(TRUCKS - 1L));
  }

  @Test
  void oneWideRangeDoesNotEndAJoinThatNeedsAnIndex() {
    put("Job", 30_000, i -> Map.of("carrier", i % 3 > 0 ? "bolt" : "acme", "due", (long) i));
    put("Van", 1000, i -> Map.of("carrier", "bolt", "from", 30L * i, "to", 30L * i + 4));
    String match = JOIN.replace("Load", "Job").replace("Truck", "Van") + "t.from <= l.due < t.to";
    var watched = new Watched(planner, planner.key(member(match)), graph);
    watched.budget = 1000;
    watched.buildIndexes();
    assertThat(watched.catchUp().rows()).containsExactly(List.of(2000L));
    watched.buildIndexes();

    put("Van", 1, _ -> Map.of("to", 30_000L));
    assertThat(watched.catchUp().rows()).containsExactly(List.of(21_998L));
    assertThat(Watched.read(planner, planner.key(member(match)), graph.pinNewest()).rows())
        .containsExactly(List.of(21_998L));
  }

  /** No index finds fewer jobs than that on the tenant. */
  @ParameterizedTest
  @ValueSource(strings = {" MATCH ", ", "})
  void aViewKeepsNoPairThatItsComparisonRejects(String between) {
    put("Job", 9000, i -> Map.of("carrier", "c" + i % 9, "due", (long) i));
    put("Van", 1000, i -> Map.of("carrier", "c0", "from", 9L * i));
    String query =
        "MATCH (t:Van {carrier: $auth.carrier})%s(l:Job {carrier: $auth.carrier})"
                .formatted(between)
            + " WHERE l.due % 9000 = t.from RETURN count(l)";
    var watched =
        new Watched(planner, planner.key(new Member(query, Map.of("auth.carrier", "c0"))), graph);
    watched.budget = 10_000;
    assertThat(watched.catchUp().rows()).containsExactly(List.of(1000L));
    assertThat(watched.view.memoryBytes()).isLessThan(4 << 20);

    put("Job", 10, i -> Map.of("carrier", "acme"));
    assertThat(watched.catchUp().rows()).containsExactly(List.of(998L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"t.from <= l.due < t.from + 9", "l.due % 9000 = t.from"})
  void aSmallTenantsJoinKeepsNoPairThatItsFiltersReject(String comparison) {
    put("Job", 9000, i -> Map.of("carrier", i % 9 > 0 ? "c" + i % 9 : "bolt", "due", (long) i));
    put("Van", 1000, i -> Map.of("carrier", "bolt", "from", 9L * i));
    String match =
        JOIN.replace("Load", "Job").replace("Truck", "Van") + comparison + " AND t.from >= $least";
    var query = new Member(match + " RETURN count(l)", Map.of("auth.carrier", "bolt", "least", 0L));
    var watched = new Watched(planner, planner.key(query), graph);
    watched.budget = 10_000;

    assertThat(watched.catchUp().rows()).containsExactly(List.of(1000L));
    assertThat(watched.view.memoryBytes()).isLessThan(4 << 20);
  }

  @Test
  void aJoinGoesByTheTenantIfItsRangesFindTooMuch() {
    put("Job", 60_000, i -> Map.of("carrier", i % 60 > 0 ? "c" + i % 3 : "bolt", "due", (long) i));
    put("Van", 1000, i -> Map.of("carrier", "bolt", "from", (long) i, "to", i + 30_000L));
    String match = JOIN.replace("Load", "Job").replace("Truck", "Van") + "t.from <= l.due < t.to";
    var watched = new Watched(planner, planner.key(member(match)), graph);
    watched.budget = 10_000;
    assertThat(watched.catchUp().rows()).containsExactly(List.of(500_000L));

    put("Job", 1, _ -> Map.of("carrier", "acme"));
    assertThat(watched.catchUp().rows()).containsExactly(List.of(499_999L));
  }

  @Test
  void aViewJoinsByARangeAmongTheRowsOfAPattern() {
    linkUser("MAY", "Load", IntStream.range(0, LOADS).filter(i -> i % 10 == 0));
    String match =
        "MATCH (t:Truck {carrier: $auth.carrier})"
            + " MATCH (:User {id: $auth.sub})-[:MAY]->(l:Load) WHERE t.from <= l.due < t.to";
    var watched = new Watched(planner, planner.key(member(match)), graph);
    watched.budget = 10_000;
    assertThat(watched.catchUp().rows()).containsExactly(List.of((long) TRUCKS));

    put("Load", 2, i -> Map.of("due", i == 0 ? "soon" : (Object) 10L));
    assertThat(watched.catchUp().rows()).containsExactly(List.of(TRUCKS - 1L));
  }

  private static Member member(String match) {
    return new Member(match + " RETURN count(l)", Map.of("auth.carrier", "bolt", "auth.sub", 0L));
  }

  private void linkUser(String type, String label, IntStream ids) {
    List<Change> links =
        ids.mapToObj(id -> new EdgeId(new VertexId("User", 0), type, new VertexId(label, id)))
            .<Change>map(edge -> new Change.Link(edge, Update.NONE))
            .toList();
    graph.apply(0, new Commit(List.of(), links));
  }

  private void put(String label, int count, IntFunction<Map<String, Object>> values) {
    List<Change> changes =
        IntStream.range(0, count)
            .<Change>mapToObj(
                i -> new Change.Put(new VertexId(label, i), Update.setting(values.apply(i))))
            .toList();
    graph.apply(0, new Commit(List.of(), changes));
  }
}
