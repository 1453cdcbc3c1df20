package dev.abreast.view;

import static dev.abreast.view.Roads.depot;
import static dev.abreast.view.Roads.road;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Commit;
import dev.abreast.model.Failure;
import dev.abreast.model.Member;
import dev.abreast.model.MemberResult;
import dev.abreast.model.Rows;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Chains whose tests fail, in queries that read a claim. A # stands for the bound. */
class ChainsUnderClaimsTest {
  /** These pass {@code 2 / km > 1}, are rejected, and fail. */
  private static final List<Long> LENGTHS = List.of(1L, 2L, 0L);

  private static final String WAY = "({id: $auth.home})-[r*1..# WHERE 2 / r.km > 1]->(z)";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (a {id: 0})-[r*1..# WHERE r.km >= $auth.home AND 2 / r.km > $one]->(z) RETURN DISTINCT z.id",
        "MATCH (a {id: 0})-[r*1..# WHERE 2 / r.km > $auth.home + 1]->(z) RETURN DISTINCT z.id",
        "MATCH (z:Depot) WHERE EXISTS { " + WAY + " } RETURN z.id",
        "MATCH (z:Depot) WHERE NOT EXISTS { " + WAY + " } RETURN z.id",
        "MATCH (z:Depot) WITH z WHERE z.id = 1 OR EXISTS { " + WAY + " } RETURN z.id",
        "MATCH (z:Depot) WHERE z.id = 1 OR (z.id > 1 AND (z.id = $auth.home OR EXISTS { "
            + WAY
            + " })) RETURN z.id",
        "MATCH (z:Depot) WHERE z.id >= $auth.home AND (6 / (z.id + 1) = 3 * $one OR EXISTS { "
            + WAY
            + " }) RETURN z.id",
        "MATCH (z:Depot) WHERE EXISTS { MATCH " + WAY + " WITH DISTINCT z RETURN z } RETURN z.id",
        "MATCH (z:Depot) WHERE EXISTS { (y) WHERE y = z AND EXISTS { " + WAY + " } } RETURN z.id",
        "MATCH (u {id: $auth.home}), (z:Depot) WHERE EXISTS { (u)-[r*1..# WHERE 2 / r.km > 1]->(z) } RETURN z.id",
        "MATCH (z:Depot) WHERE EXISTS { MATCH p = (a)-[*1..#]->(z) WHERE a.id >= $auth.home"
            + " AND none(d IN nodes(p) WHERE 2 / d.km < 2) } RETURN z.id",
        "MATCH (z:Depot) WHERE CASE WHEN EXISTS { "
            + WAY
            + " } THEN true ELSE false END RETURN z.id",
        "MATCH (z {id: 2}) WHERE EXISTS { (z) WHERE NOT EXISTS { " + WAY + " } } RETURN z.id",
        "MATCH (a {id: $auth.home}) MATCH (a)-[r*1..# WHERE 2 / r.km > 1]->(z) RETURN DISTINCT z.id"
      })
  void aBoundThatNoPathReachesChangesNothing(String query) {
    for (long direct : LENGTHS) {
      for (long detour : LENGTHS) {
        assertThat(result(query.replace("#", "5"), direct, detour))
            .as("%d km, or a detour with %d", direct, detour)
            .isEqualTo(result(query.replace("#", ""), direct, detour))
            .isEqualTo(result(query.replace("#", "").replace("$auth.home", "0"), direct, detour));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "3", "5"})
  void aStepThatFailsCountsOnlyOnTheShortestWay(String bound) {
    String query =
        ("MATCH (z {id: 2}) WHERE EXISTS { " + WAY + " } RETURN z.id").replace("#", bound);

    assertThat(result(query, 1, 0)).isEqualTo(new Rows(List.of("z.id"), List.of(List.of(2L))));
    assertThat(result(query, 0, 1)).isInstanceOf(Failure.class);
  }

  /** Depot 0 leads to 2, directly and through 1. Depots 0 and 1 have those lengths too. */
  private static MemberResult result(String query, long direct, long detour) {
    List<Commit> commits =
        List.of(
            Commit.of(
                Warehouse.put(depot(0), Map.of("km", direct)),
                Warehouse.put(depot(1), Map.of("km", detour)),
                Warehouse.put(depot(2), Map.of("km", 1L)),
                Warehouse.put(depot(3), Map.of("km", 1L)),
                road(0, 1, 1L),
                road(1, 2, detour),
                road(2, 3, 1L)),
            Commit.of(road(0, 2, direct)));
    var results = ThreeWays.results(new Member(query, Map.of("auth.home", 0L, "one", 1L)), commits);
    assertThat(results).containsOnly(results.getFirst());
    return results.getFirst();
  }
}
