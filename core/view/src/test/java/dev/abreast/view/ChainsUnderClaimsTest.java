package dev.abreast.view;

import static dev.abreast.view.Roads.depot;
import static dev.abreast.view.Roads.road;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.cypher.Cypher;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.model.Commit;
import dev.abreast.model.Member;
import dev.abreast.model.MemberResult;
import dev.abreast.model.Rows;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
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
            + " AND none(d IN nodes(p) WHERE 2 / d.km < 2) } RETURN z.id"
      })
  void aBoundThatNoPathReachesChangesNothing(String query) {
    for (long direct : LENGTHS) {
      for (long detour : LENGTHS) {
        assertThat(result(query.replace("#", "5"), direct, detour))
            .as("%d km, or a detour with %d", direct, detour)
            .isEqualTo(result(query.replace("#", ""), direct, detour));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "3", "5"})
  void aPermissionNeedsOneWayOnWhichEveryTestHolds(String bound) {
    String query = "MATCH (z {id: 2}) WHERE EXISTS { " + WAY + " } RETURN z.id";
    for (long direct : LENGTHS) {
      for (long detour : LENGTHS) {
        assertThat(rows(query.replace("#", bound), direct, detour))
            .hasSize(direct == 1 || detour == 1 ? 1 : 0);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "NOT EXISTS { " + WAY + " }",
        "EXISTS { (z) WHERE NOT EXISTS { " + WAY + " } }",
        "CASE WHEN EXISTS { " + WAY + " } THEN false ELSE true END",
        "EXISTS { MATCH " + WAY + " WITH count(*) AS n WHERE n = 0 RETURN n }",
        "EXISTS { OPTIONAL MATCH " + WAY + " WITH r WHERE r IS NULL RETURN 1 AS n }",
        "EXISTS { MATCH p = shortestPath(" + WAY + ") WITH p WHERE length(p) = 2 RETURN p }"
      })
  void aFailedStepLiftsNoBan(String permission) {
    String query = "MATCH (z {id: 2}) WHERE " + permission + " RETURN z.id";
    for (String bound : List.of("", "5")) {
      for (long detour : LENGTHS) {
        assertThat(rows(query.replace("#", bound), 0, detour)).isEmpty();
      }
    }
  }

  @Test
  void aFailedStepStillRefusesAGuardThatWantsNoRow() {
    String query = "MATCH (z {id: 2}) WHERE EXISTS { " + WAY + " } RETURN z.id";
    assertThat(result(Cypher.strictly(query.replace("#", "5")), 0, 2))
        .isEqualTo(QueryError.DOUBT.failure());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(a)-[r*1..8 WHERE r.km > 1]->(z)",
        "(a)-[r*1..8 {open: true}]->(z)",
        "(a)-[r*1..8]->(z) WHERE all(e IN r WHERE e.km > 1)",
        "(a)-[r*]->(z) WHERE all(e IN r WHERE e.km > 1)",
        "p = (a)-[*1..8]->(z) WHERE all(e IN relationships(p) WHERE e.km > 1)",
        "p = (a)-[*1..8]->(z) WHERE none(d IN nodes(p) WHERE d.km > 1 OR d:Closed)",
        "(a) ((x)-[r]->(y) WHERE x.km < 5 AND r.km > 0){1,8} (z)"
      })
  void aTestThatCannotFailIsLeftForThePlannerToSee(String pattern) {
    String query =
        "MATCH (z) WHERE EXISTS { MATCH (a {id: $auth.home}) MATCH " + pattern + " } RETURN z.id";
    assertThat(Parts.of(Cypher.parse(query).shape())).noneMatch(Expr.Handled.class::isInstance);
  }

  private static List<?> rows(String query, long direct, long detour) {
    return ((Rows) result(query, direct, detour)).rows();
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
