package dev.abreast.view;

import static dev.abreast.view.Roads.depot;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.cypher.Cypher;
import dev.abreast.cypher.Query;
import dev.abreast.model.Commit;
import dev.abreast.model.Member;
import dev.abreast.model.Rows;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The search for the rows of a long list that are in no page. */
class StraysTest {
  private static final String AFTER = "($after IS NULL OR [d.rank] > $after)";
  private static final String UNTIL = "($until IS NULL OR [d.rank] <= $until)";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (d:Depot {owner: 1}) WHERE " + AFTER + " AND " + UNTIL,
        "MATCH (d:Depot {owner: $auth.sub}) WHERE " + AFTER + " AND " + UNTIL,
        "MATCH (d:Depot {owner: 1}) WHERE " + AFTER + " WITH d WHERE " + UNTIL,
        "CALL { MATCH (d:Depot {owner: 1}) WHERE " + AFTER + " AND " + UNTIL + " RETURN d }",
        "MATCH (d:Depot) WHERE CASE WHEN d.owner = 1 THEN " + AFTER + " END AND " + UNTIL,
        "MATCH (d:Depot {owner: 1}) WHERE coalesce([d.rank] < $after, $after IS NULL)"
            + " AND coalesce([d.rank] >= $until, $until IS NULL)"
      })
  void itFindsTheListsRowsWhoseKeysCompareWithNoEnd(String rows) {
    Map<String, @Nullable Object> params = new HashMap<>(Map.of("auth.sub", 1L));
    params.put(Query.AFTER, null);
    params.put(Query.UNTIL, null);
    params.put(Query.PAGE_ENDS, List.of(List.of(1L), List.of(2L)));
    Commit depots =
        Commit.of(
            Warehouse.put(depot(1), Map.of("owner", 1L, "rank", 1L)),
            Warehouse.put(depot(2), Map.of("owner", 1L, "rank", 2L)),
            Warehouse.put(depot(3), Map.of("owner", 1L, "rank", 3L)),
            Warehouse.put(depot(4), Map.of("owner", 1L)),
            Warehouse.put(depot(5), Map.of("owner", 1L, "rank", "high")),
            Warehouse.put(depot(6), Map.of("owner", 2L)));
    String strays = Cypher.forStrays(rows + " RETURN d.id AS id ORDER BY id");

    assertThat(Cypher.parse(strays).objection()).isNull();
    assertThat(ThreeWays.results(new Member(strays, params), List.of(depots)))
        .containsOnly(new Rows(List.of("id"), List.of(List.of(4L), List.of(5L))));
  }
}
