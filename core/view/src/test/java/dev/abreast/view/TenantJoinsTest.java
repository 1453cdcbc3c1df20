package dev.abreast.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Graph;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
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

/** A join under written permissions is served, though its tenant's rows are too many to pair. */
final class TenantJoinsTest {
  private static final int LOADS = 100_000;
  private static final int TRUCKS = 5000;
  private static final String JOIN =
      "MATCH (t:Truck {carrier: $auth.carrier}) MATCH (l:Load {carrier: $auth.carrier}) WHERE ";

  private final Graph graph = new Graph();
  private final Planner planner = CheapPermissionTest.planner();

  /** Every tenth load is bolt's, and the other tenants are small. */
  TenantJoinsTest() {
    put(
        "Load",
        LOADS,
        i -> Map.of("carrier", i % 10 == 0 ? "bolt" : "c" + i / 100, "due", (long) i));
    put("Truck", TRUCKS, i -> Map.of("carrier", "bolt", "from", 10L * i));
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

  @Test
  void otherWorkLetsNoIndexFindTheRowsOfOneValue() {
    String filler =
        "UNWIND range(1, 500 * size($auth.carrier)) AS i UNWIND range(i, 3000) AS j WITH max(i * j) AS n ";
    String match = filler + "MATCH (l:Load {carrier: $auth.carrier, due: 10}) WHERE n > 0";
    View view = planner.read(planner.key(member(match)), graph.pinNewest());

    view.begin(null, graph.pinNewest(), 0, Map.of());
    while (!view.proceed(10_000)) {}

    assertThat(view.result().rows()).containsExactly(List.of(1L));
    assertThat(view.work()).isGreaterThan(PlannedView.MOST_SEALED_WORK);
    assertThat(view.indexes().toString()).contains("carrier").doesNotContain("due");
  }

  private static Member member(String match) {
    return new Member(match + " RETURN count(l)", Map.of("auth.carrier", "bolt"));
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
