package dev.abreast.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.cypher.Policies;
import dev.abreast.graph.Graph;
import dev.abreast.graph.Verdicts;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.EdgeId;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import dev.abreast.model.Rows;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.oracle.NaiveEvaluator;
import dev.abreast.oracle.NaiveStore;
import dev.abreast.oracle.Seeds;
import dev.abreast.view.operator.Tuning;
import dev.abreast.view.terms.ViewLimits;
import dev.abreast.view.watch.Interest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One tenant's queries under policies, on two graphs that differ only in the values of another
 * tenant's rows. They must give the same answers and errors. They must also take the same work, or
 * a caller who fills the budget to the brim could tell the graphs apart. {@code -Dseeds=N} runs
 * more seeds.
 */
final class TenantsTest {
  private static final int LOADS = 40;
  private static final long LATER = 1_000_000_000;

  /** So tight that a long list of the caller's, or of the other tenant's, passes them. */
  private static final ViewLimits LIMITS = new ViewLimits(1000, 100_000, 1 << 24);

  private static final Policies OWN_LOADS =
      new Policies(Map.of("Load", "this.carrier = $auth.sub"), Map.of()).whereMixed(Set.of());

  static LongStream seeds() {
    // Three found a loop that tested hidden rows before its claim. The last builds an index.
    return Seeds.of(4, 17, 900004, 900005, 235330112);
  }

  /** The queries that have no condition on the tenant, and those that have one, under policies. */
  private static List<Member> served(long seed) {
    return Stream.of(
            TenantQueries.underPolicies(seed),
            TenantQueries.underFailingPolicies(seed),
            withClaims(seed).stream().map(TenantsTest::confined).toList())
        .flatMap(List::stream)
        .toList();
  }

  private static List<Member> withClaims(long seed) {
    return Stream.of(
            TenantQueries.of(seed),
            TenantQueries.sought(seed),
            TenantQueries.withFailingConditions(seed))
        .flatMap(List::stream)
        .toList();
  }

  private static Member confined(Member query) {
    return OWN_LOADS.applyTo(query, Policies.Use.NAMED);
  }

  private static Member confined(String text, Map<String, Object> params) {
    return confined(new Member(text, params));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void withNoPolicyAQueryThatReadsClaimsAnswersAsTheOracleDoes(long seed) {
    try (World world = new World(seed, false)) {
      for (Member query : withClaims(seed)) {
        var _ = world.read(query);
        var _ = world.watch(query);
        if (!query.query().contains(" CHEAPEST ")) {
          assertAgree(query, world.verdict(query), world.verdictOfView(query));
        }
      }
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void readsTakeTheSameWorkAndGiveTheSameAnswers(long seed) {
    try (World one = new World(seed, false);
        World other = new World(seed, true)) {
      for (Member query : served(seed)) {
        // The first use of a regular expression in the process pays for compiling it.
        var _ = one.read(new Member("RETURN 'x' =~ '.*x'"));
        same(query, one, other, world -> world.read(query));
      }
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void viewsGiveTheRightAnswersWhateverTheOtherTenantWrites(long seed) {
    try (World one = new World(seed, false);
        World other = new World(seed, true)) {
      for (Member query : served(seed)) {
        same(query, one, other, world -> world.watch(query));
      }
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void guardsAndStatementsTakeTheSameStepsAndGiveTheSameAnswers(long seed) {
    try (World one = new World(seed, false);
        World other = new World(seed, true)) {
      for (Member query : served(seed)) {
        if (!query.query().contains(" ANY ")) {
          same(query, one, other, world -> world.commit(Commit.of(new Change.Cypher(query))));
          same(query, one, other, world -> world.stepsLeftAfter(query));
        }
      }
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aGuardThatWantsNoRowHasOneVerdictInBothGraphsAndAtAnyLength(long seed) {
    try (World one = new World(seed, false);
        World other = new World(seed, true)) {
      for (Member query : served(seed)) {
        if (query.query().contains(" CHEAPEST ")) {
          continue;
        }
        Object verdict = one.verdict(query);
        Object ofView = one.verdictOfView(query);
        assertThat(List.of(other.verdict(query), other.verdictOfView(query)))
            .as(query.query())
            .containsExactly(verdict, ofView);
        assertAgree(query, verdict, ofView);
      }
    }
  }

  /** Commits and views have different limits. */
  private static void assertAgree(Member query, Object verdict, Object ofView) {
    if (verdict != ErrorCode.OVERLOADED && !ofView.equals(ErrorCode.TOO_EXPENSIVE.name())) {
      assertThat(ofView).as(query.query()).isEqualTo(verdict);
    }
  }

  /**
   * {@code ME} is the user, and {@code SAVED} joins it to a vertex with values that it has stored.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        // An index could answer a value, a range or an order.
        "MATCH (l:Load {price: $free, carrier: $auth.sub})",
        "MATCH (l:Load) WHERE l.price > $least AND l.carrier CONTAINS $auth.sub",
        "MATCH (l:Load) WHERE l.carrier CONTAINS $auth.sub WITH l ORDER BY l.price LIMIT 3",
        "MATCH (l:Load)-[e:IN {bay: $least}]->() WHERE l.carrier CONTAINS $auth.sub",
        "MATCH (l:Load {price: $free}) WHERE l.carrier CONTAINS $auth.sub",
        "MATCH (s:Search {id: 1}) MATCH (l:Load {price: s.price}) WHERE l.carrier CONTAINS $auth.sub",
        "UNWIND [$free, $free] AS price MATCH (l:Load {price: price}) WHERE l.public OR l.carrier = $auth.sub",
        // The row is compared with the user.
        "MATCH SAVED, (l:Load) WHERE l.late = s.late AND l.carrier = u.carrier",
        "MATCH SAVED, (l:Load) WHERE l.carrier = u.carrier AND l.note = s.price",
        "MATCH SAVED, (u)-[:WATCHES]->(l:Load) WHERE l.late = s.late AND l.carrier = u.carrier",
        // A subquery follows the edge from the user.
        "MATCH ME-[:WATCHES]->(l) WHERE l.price > $least AND NOT (l)-[:AT]->({id: 'acme'})",
        // There is no parameter, or one that picks the row through its neighbour.
        "MATCH (l:Load) WHERE l.note CONTAINS 'y' AND toLower(l.carrier) = $auth.sub",
        "MATCH (l:Load) WHERE l.note < 'y' AND EXISTS { (l)<--(c:Carrier) WHERE c.name CONTAINS $auth.sub }",
        "MATCH (:Depot {id: $depot})<-[:AT]-(l) WHERE l.late AND toLower(l.carrier) = $auth.sub"
      })
  void aPolicyHidesValuesFromIndexesAndStoredFilters(String clauses) {
    String text =
        clauses.replace("SAVED", "ME-[:KEEPS]->(s)").replace("ME", "(u:User {id: $auth.sub})");
    var query =
        confined(
            text + " RETURN l.id",
            Map.of("auth.sub", "bolt", "least", 50L, "free", "free", "depot", "acme"));
    try (World one = new World(0, false);
        World other = new World(0, true)) {
      for (World world : List.of(one, other)) {
        world.write(
            List.of(
                World.put("Search", 1L, Map.of("price", "free", "late", true, "carrier", "bolt")),
                World.link("User", "bolt", "KEEPS", "Search", 1L, Map.of())));
        world.addManyHiddenLoads();
      }
      same(query, one, other, world -> world.read(query));
      same(query, one, other, world -> world.stepsLeftAfter(query));
      same(query, one, other, world -> world.watch(query));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH collect(l) AS ls UNWIND [l IN ls WHERE l.note =~ '.*x' AND l.carrier = $auth.sub] AS l",
        "WITH collect(l) AS ls UNWIND [l IN ls WHERE l.note =~ '.*x' AND l.agent = $auth.sub] AS l",
        "WHERE any(c IN [$auth.sub] WHERE l.note =~ '.*x' AND l.carrier = c)",
        "WHERE NOT all(c IN [$auth.sub] WHERE l.note =~ '.*x' OR l.carrier <> c)",
        "WHERE (l.note =~ '.*x' AND l.carrier = $auth.sub) OR $auth.sub = 'root'"
      })
  void aFixedConditionBesideAClaimWaitsForThePolicy(String clauses) {
    var query =
        confined(
            "MATCH (l:Load {id: $id}) " + clauses + " RETURN l.id",
            Map.of("auth.sub", "bolt", "id", "acme-1"));
    try (World one = new World(0, false);
        World other = new World(0, true)) {
      same(query, one, other, world -> world.read(query));
      same(query, one, other, world -> world.watch(query));
      same(query, one, other, world -> world.stepsLeftAfter(query));
    }
  }

  /** No policy is about the labels that these name, but a plan could come to loads on its way. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (d:Part) WHERE EXISTS { (d:Load {id: 'acme-1'}) WHERE size(d.tags + d.tags) > $least }",
        "MATCH (y:Yard {id: 1}), (d:Part) WITH y, d, $least AS n"
            + " WHERE COUNT { (y)<-[:IN]-(d)-[:HAS]->(:Part) WHERE size(d.tags + d.tags) > n } > 0",
        "MATCH (:Yard {id: 1})<--(v:Vip) WHERE size(v.tags + v.tags) > $least",
        "MATCH (:Yard {id: 1})<-[e:IN*0..1]-(:Depot) WHERE all(x IN e WHERE x.bay > $least)",
        "MATCH (q:Part)<-[:HAS]-(l:Load)"
            + " WHERE q.n > 0 AND q.n < 9 AND q.n < size(l.tags + l.tags)"
      })
  void aPublicLabelIsNoWayToHiddenValues(String match) {
    var policies =
        new Policies(Map.of("Load", "NOT (this)<-[:OWNS]-(:Carrier {id: 'acme'})"), Map.of());
    Member query =
        policies
            .whereMixed(Set.of("Vip", "User"))
            .applyTo(
                new Member(match + " RETURN count(*)", Map.of("least", 50L)), Policies.Use.NAMED);
    try (World one = new World(0, false);
        World other = new World(0, true)) {
      var vip =
          new Change.Put(new VertexId("User", "bolt"), Update.NONE.addingLabels(List.of("Vip")));
      List.of(one, other).forEach(world -> world.write(List.of(vip)));
      same(query, one, other, world -> world.read(query));
    }
  }

  @Test
  void aLoopWaitsForThePolicyOfARowThatWasOnlyComparedWithTheUser() {
    var query =
        confined(
            "MATCH (u:User {id: $auth.sub}), (l:Load {id: 'acme-1'}) WHERE l.id <> u.id"
                + " MATCH (u)-[:MAY_SEE]->()<-[:AT]-(l) WHERE any(t IN l.tags WHERE t > $least)"
                + " RETURN l.id",
            Map.of("auth.sub", "bolt", "least", 1L));
    try (World one = new World(0, false);
        World other = new World(0, true)) {
      same(query, one, other, world -> world.read(query));
      same(query, one, other, world -> world.stepsLeftAfter(query));
    }
  }

  @Test
  void aRowThatAClaimFindsWaitsForTheRestOfItsPermission() {
    var query =
        confined(
            "MATCH (l:Load {fragile: $auth.fragile})<-[:OWNS]-(c:Carrier {name: $auth.sub})"
                + " WHERE l.price >= $least RETURN c.id",
            Map.of("auth.sub", "bolt", "auth.fragile", true, "least", 50L));
    try (World one = new World(0, false);
        World other = new World(0, true)) {
      same(query, one, other, world -> world.stepsLeftAfter(query));
    }
  }

  /** Another query of the commit may fill the budget, and the caller may have stored a bound. */
  @ParameterizedTest
  @ValueSource(strings = {"toLower(l.note) CONTAINS 'urgent'", "l.price >= saved.n"})
  void aCommitsFiltersWaitForThePolicyEvenWithNoParameter(String filter) {
    var query =
        confined(
            "MATCH (saved:Part {id: 'bolt-39'}) MATCH (l:Load)"
                + " WHERE (l)<-[:OWNS]-(:Carrier {id: $auth.sub}) AND %s RETURN count(*)"
                    .formatted(filter),
            Map.of("auth.sub", "bolt"));
    try (World one = new World(0, false);
        World other = new World(0, true)) {
      same(query, one, other, world -> world.commit(Commit.of(new Change.Cypher(query))));
      same(query, one, other, world -> world.stepsLeftAfter(query));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "l.price >= saved.n",
        "CASE l.sealed WHEN saved.late THEN true ELSE false END",
        "nullIf(l.sealed, saved.late) IS NULL",
        "toIntegerOrNull(toString(l.price) + saved.n) IS NULL",
        "[true, false][toIntegerOrNull(l.price) - saved.n]",
        "point.withinBBox(point({x: toFloatOrNull(l.price), y: 0}), point({x: 0, y: 0}), point({x: saved.n, y: 0}))"
      })
  void aBoundThatTheCallerHasStoredWaitsForThePolicy(String filter) {
    String clauses =
        "MATCH (saved:Part {id: 'bolt-39'}) MATCH (:Yard {id: 1})<-[:IN]-(l:Load) WHERE OWN AND ";
    String policy = "EXISTS { (%s)<-[:OWNS]-(c) WHERE c.name CONTAINS $auth.sub }";
    try (World one = new World(0, false);
        World other = new World(0, true)) {
      var saved = World.put("Part", "bolt-39", Map.of("late", true));
      List.of(one, other).forEach(world -> world.write(List.of(saved)));
      for (Member query : under(policy, clauses + filter)) {
        same(query, one, other, world -> world.read(query));
      }
    }
  }

  /**
   * A quiet cluster takes a revision when a view's clock asks for one, and all can see its time.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (:Yard {id: 1})<-[:IN]-(l:Load) WHERE OWN AND l.eta < timestamp()",
        "MATCH (:Yard {id: 1})<-[e:IN]-(l:Load) WHERE OWN AND e.eta < timestamp()",
        "MATCH (l:Load {id: 'acme-1'}) WHERE OWN AND l.eta < timestamp()",
        "MATCH (:Yard {id: 1})<-[:IN]-(l:Load) WHERE OWN WITH l WHERE l.eta < timestamp()",
        "WITH timestamp() AS now MATCH (:Yard {id: 1})<-[:IN]-(l:Load) WHERE OWN AND l.eta < now",
        "MATCH (y:Yard {id: 1}) WHERE EXISTS { (y)<-[:IN]-(l:Load) WHERE OWN AND l.eta < timestamp() }",
        "MATCH (y:Yard {id: 1}) WITH y, timestamp() AS now"
            + " WHERE EXISTS { (y)<-[:IN]-(l:Load) WHERE OWN AND l.eta < now }"
      })
  void aHiddenTimeSetsNoAlarm(String clauses) {
    try (World world = new World(0, false)) {
      Map<String, Object> eta = Map.of("eta", LATER);
      world.write(
          List.of(
              World.put("Load", "acme-1", eta),
              World.link("Load", "acme-1", "IN", "Yard", 1L, eta)));
      for (Member query : under("(%s)<-[:OWNS]-(:Carrier {id: $auth.sub})", clauses)) {
        assertThat(world.nextAlarm(query)).as(query.query()).isEqualTo(Long.MAX_VALUE);
      }
    }
  }

  /** The tenant's own load falls due after the other's. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "OWN AND this.eta > timestamp()",
        "this.eta > timestamp() AND this.carrier = $auth.sub",
        "this.eta > timestamp() AND this.carrier IN [$auth.sub]",
        "datetime({epochMillis: this.eta}) > datetime() AND OWN",
        "$auth.sub = 'root' OR (this.eta > timestamp() AND OWN)",
        "$auth.sub = 'root' OR (this.eta > timestamp() AND this.carrier = $auth.sub)",
        "EXISTS { (this)<-[o:OWNS]-(:Carrier {id: $auth.sub}) WHERE o.eta > timestamp() }",
        "EXISTS { (this)<-[o:OWNS]-(c) WHERE o.eta > timestamp() AND c.name = $auth.sub }",
        "EXISTS { (this)<-[:OWNS]-(c) WHERE this.eta > timestamp() AND c.name = $auth.sub }"
      })
  void aPolicysOwnClockSetsAnAlarmOnlyForWhatItsOtherPartsAllow(String visible) {
    String policy = visible.replaceAll("OWN\\b", "(%s)<-[:OWNS]-(:Carrier {id: \\$auth.sub})");
    try (World world = new World(0, false)) {
      for (String tenant : List.of("acme", "bolt")) {
        Map<String, Object> eta = Map.of("eta", tenant.equals("acme") ? LATER : 2 * LATER);
        world.write(
            List.of(
                World.put("Load", tenant + "-1", eta),
                World.link("Carrier", tenant, "OWNS", "Load", tenant + "-1", eta)));
      }
      for (String match :
          List.of(
              "MATCH (l:Load)",
              "MATCH (l:Load) WHERE l.id IN ['acme-1', 'bolt-1']",
              "MATCH (:Yard {id: 1})<-[:IN]-(l:Load)",
              "MATCH (:Yard {id: 1})<-[:IN]-(l) WHERE l.price >= 0")) {
        Member query = under(policy, match).getFirst();
        assertThat(world.nextAlarm(query)).as(match).isEqualTo(2 * LATER);
        assertThat(world.watch(query))
            .asInstanceOf(InstanceOfAssertFactories.LIST)
            .containsOnly(new Rows(List.of("count(*)"), List.of(List.of(1L))));
      }
    }
  }

  /** A query with no parameters, under a policy. It may repeat that in the place of {@code OWN}. */
  private static List<Member> under(String policy, String clauses) {
    var policies =
        new Policies(Map.of("Load", policy.formatted("this")), Map.of()).whereMixed(Set.of());
    return Stream.of(policy.formatted("l") + " ", "true ")
        .map(own -> clauses.replace("OWN ", own) + " RETURN count(*)")
        .map(text ->
            policies.applyTo(new Member(text, Map.of("auth.sub", "bolt")), Policies.Use.NAMED))
        .toList();
  }

  static Stream<String> storedValuesBesidePermissions() {
    return Stream.of(
            "%s AND any(c IN $auth.carriers WHERE c = toLower(l.carrier))",
            "%s AND (l)<-[:OWNS]-(:Carrier {id: $auth.sub})",
            "%s AND l.carrier CONTAINS $auth.sub",
            "%s AND l.carrier = u.carrier",
            "%s AND any(c IN [u.carrier] WHERE c = toLower(l.carrier))",
            "(%s AND l.carrier = $auth.sub) OR $auth.sub = 'root'")
        .flatMap(form ->
            Stream.of(
                    "l.sealed = saved.active",
                    "l.sealed >= saved.active",
                    "any(x IN [saved.active] WHERE x = l.sealed)")
                .map(form::formatted));
  }

  /** The loads are found along edges, since an index would tell how many have the value. */
  @ParameterizedTest
  @MethodSource("storedValuesBesidePermissions")
  void aValueThatTheCallerHasStoredWaitsForThePolicy(String condition) {
    var query =
        confined(
            "MATCH (u:User {id: $auth.sub}), (saved:Carrier {id: 'bolt'})"
                + " MATCH (:Depot {id: 'acme'})<-[:AT]-(l) WHERE %s RETURN count(*)"
                    .formatted(condition),
            Map.of("auth.sub", "bolt", "auth.carriers", List.of("bolt")));
    try (World one = new World(0, false);
        World other = new World(0, true)) {
      same(query, one, other, world -> world.read(query));
      same(query, one, other, world -> world.stepsLeftAfter(query));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (l:Load {price: $free}) WHERE l.carrier <> $auth.rival",
        "MATCH (l:Load {price: $free}) WHERE NOT (l)-[:AT]->({id: $auth.rival})",
        "MATCH (l:Load {price: $free, carrier: $auth.rival}) WHERE NOT (l)-[:AT]->({id: 'acme'})"
            + " AND (l)-[:HAS]->()",
        "MATCH (s:Carrier {id: $auth.sub})-[:RUNS]->(d), (l:Load)"
            + " WHERE l.late = s.active AND l.carrier = d.owner"
      })
  void aFullBudgetDoesNotTellWhatRanBeforeThePolicy(String clauses) {
    var query =
        confined(
            clauses + " RETURN l.id",
            Map.of("auth.sub", "bolt", "auth.rival", "acme", "free", "free"));
    try (World one = new World(0, false);
        World other = new World(0, true)) {
      List.of(one, other).forEach(World::addManyHiddenLoads);
      same(query, one, other, world -> world.stepsLeftAfter(query));
    }
  }

  @Test
  void withNoPolicyTheMeasureOfWorkTellsTheGraphsApart() {
    var query =
        new Member(
            "MATCH (l:Load {price: $free}) WHERE l.carrier <> $auth.rival RETURN l.id",
            Map.of("auth.rival", "acme", "free", "free"));
    try (World one = new World(0, false);
        World other = new World(0, true)) {
      List.of(one, other).forEach(World::addManyHiddenLoads);
      assertThat(other.stepsLeftAfter(query)).isNotEqualTo(one.stepsLeftAfter(query));
    }
  }

  @Test
  void aCommitMakesAllComparisonsThatCouldBeThePolicy() {
    var query =
        confined(
            "MATCH (u:Carrier {id: $auth.sub}), (l:Load {sealed: u.active, carrier: u.name}) RETURN l.id",
            Map.of("auth.sub", "bolt"));
    try (World one = new World(0, false);
        World other = new World(0, true)) {
      same(query, one, other, world -> world.stepsLeftAfter(query));
    }
  }

  /** No load has an agent, so that permission gives null. */
  @ParameterizedTest
  @ValueSource(strings = {"carrier", "agent"})
  void aStoredBoundInsideAPermissionGoesLast(String owner) {
    var query =
        confined(
            "MATCH (saved:Part {id: 'bolt-39'}) MATCH (l:Load)"
                + " WHERE (l.price >= saved.n AND l.%s = $auth.sub) OR $auth.sub = 'root' RETURN count(*)"
                    .formatted(owner),
            Map.of("auth.sub", "bolt"));
    try (World one = new World(0, false);
        World other = new World(0, true)) {
      same(query, one, other, world -> world.read(query));
      same(query, one, other, world -> world.stepsLeftAfter(query));
    }
  }

  @Test
  void aRowThatOneEdgeJoinsToTheUserWaitsForTheRestOfItsPermission() {
    var query =
        confined(
            "MATCH (u:User {id: $auth.sub})-[:WATCHES]->(l:Load),"
                + " (l)<-[:OWNS]-(c:Carrier {active: true})<-[:WORKS_FOR]-(u)"
                + " WHERE l.price >= $least RETURN count(size(l.tags))",
            Map.of("auth.sub", "bolt", "least", 50L));
    try (World one = new World(0, false);
        World other = new World(0, true)) {
      same(query, one, other, world -> world.stepsLeftAfter(query));
      same(query, one, other, world -> world.read(query));
    }
  }

  @Test
  void pathsAndSubqueriesThatAreTurnedRoundWaitForThePolicy() {
    String path = "MATCH p = (:User {id: $auth.sub})-[:WATCHES*1..2]->(l) ";
    String tags = " RETURN size([n IN nodes(p) | n.tags]) + $least";
    String owned = "(l)<-[:OWNS]-(:Carrier {id: $auth.sub})";
    String watched = "(:User {id: $auth.sub})-[:WATCHES]->(l)";
    try (World one = new World(0, false);
        World other = new World(0, true)) {
      for (String text :
          List.of(
              path
                  + "WHERE l.carrier = $auth.sub AND all(n IN nodes(p) WHERE size(n.tags) > $least)"
                  + tags,
              path + "WHERE all(n IN tail(nodes(p)) WHERE n.carrier = $auth.sub)" + tags,
              path
                  + "WHERE none(n IN nodes(p) WHERE coalesce(n.carrier, $auth.sub) <> $auth.sub)"
                  + tags,
              path + "MATCH " + owned + tags,
              "MATCH p = (:User {id: 'bolt'})-[:WATCHES*1..2]->(l) MATCH " + owned + tags,
              "MATCH (l:Load) WHERE ("
                  + owned
                  + " OR l.carrier = $auth.sub) AND any(t IN l.tags WHERE t > $least) RETURN l.id",
              "MATCH (l:Load {carrier: $auth.sub}) WHERE EXISTS { "
                  + watched
                  + " WHERE size(l.tags) > $least } RETURN l.id")) {
        var query = confined(text, Map.of("auth.sub", "bolt", "least", 1L));
        same(query, one, other, world -> world.read(query));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"max(l.price)", "head(collect(l.price))", "collect(l.price)[0..3]"})
  void aTotalWalksNoIndexOfOtherTenantsValues(String total) {
    try (World world = new World(0, false)) {
      world.write(
          LongStream.range(0, 1500)
              .mapToObj(id -> World.put("Load", id, Map.of("price", id)))
              .toList());
      String text = "MATCH (l:Load) WHERE l.carrier CONTAINS %s RETURN " + total;
      var query = new Member(text.formatted("$auth.sub"), Map.of("auth.sub", "bolt"));
      assertThat(world.explain(new Member(text.formatted("'bolt'")))).contains("in the order of");
      assertThat(world.explain(OWN_LOADS.applyTo(query, Policies.Use.NAMED)))
          .doesNotContain("in the order of");
    }
  }

  @Test
  void noIndexAnswersTheCallersBounds() {
    var query =
        confined(
            "MATCH (l:Load) WHERE l.price >= $least AND toLower(l.carrier) CONTAINS $auth.sub"
                + " AND size(CASE WHEN l.price > 0 THEN l.tags + l.tags + l.tags END) >= 0 RETURN l.id",
            Map.of("auth.sub", "bolt", "least", 0L));
    try (World one = new World(0, false);
        World other = new World(0, true)) {
      assertThat(one.explain(query)).doesNotContain("range of price");
      same(query, one, other, world -> world.read(query));
    }
  }

  @Test
  void aFlagThatHoldsNoBooleanIsNoErrorWhereThePolicyGivesNull() {
    for (String flag : List.of("l.sealed", "NOT l.sealed")) {
      var query =
          confined(
              "MATCH (l:Load) WHERE (%s AND any(c IN $auth.carriers WHERE c = l.agent))"
                      .formatted(flag)
                  + " OR $auth.sub = 'root' RETURN l.id",
              Map.of("auth.sub", "bolt", "auth.carriers", List.of("bolt")));
      try (World one = new World(0, false);
          World other = new World(0, true)) {
        same(query, one, other, world -> world.watch(query));
        same(query, one, other, world -> world.commit(Commit.of(new Change.Cypher(query))));
      }
    }
  }

  @Test
  void aRankingWhosePermissionComesLaterFollowsItAndFailsAsWritten() {
    try (World world = new World(0, false)) {
      for (String filter : List.of("l.price > 5", "l.late", "1 / (l.price - l.price) > 0")) {
        for (String user : List.of("{admin: true})", ") WHERE u.admin", ") WHERE u.admin = true")) {
          for (String label : List.of("Load", "Nothing")) {
            var query =
                new Member(
                    "MATCH (l:%s) WHERE %s MATCH (u:User {id: $auth.sub}) MATCH (u %s"
                            .formatted(label, filter, user)
                        + " RETURN l.id, l.price + 1 ORDER BY l.price DESC LIMIT 3",
                    Map.of("auth.sub", "bolt"));
            var watched = new Watched(world.planner, world.planner.key(query), world.graph);
            for (Object admin : List.of(false, true, "yes", true, false)) {
              world.write(List.of(World.put("User", "bolt", Map.of("admin", admin))));
              var _ = world.checked(query, watched.catchUp());
            }
          }
        }
      }
    }
  }

  @Test
  void aRankingReadsNothingBeforeALaterPermissionThatRejectsAllRows() {
    var query =
        confined(
            "MATCH (l:Load) MATCH (:User {id: $auth.sub, admin: true})"
                + " RETURN size(l.tags + l.tags) + $n ORDER BY l.note LIMIT 3",
            Map.of("auth.sub", "bolt", "n", 1L));
    try (World one = new World(0, false);
        World other = new World(0, true)) {
      same(query, one, other, world -> world.read(query));
      same(query, one, other, world -> world.watch(query));
    }
  }

  @Test
  void aLoopSkipsAnElementThatItsPermissionWouldFailFor() {
    var query =
        new Member(
            "MATCH (l:Load {id: 'bolt-1'})"
                + " WHERE any(n IN $auth.shares WHERE n > $least AND l.price / n >= 0) RETURN 1",
            Map.of("auth.shares", List.of(0L, 2L), "least", 0L));
    try (World world = new World(0, false)) {
      assertThat(NaiveEvaluator.evaluate(query, world.naive.newest()))
          .isInstanceOfSatisfying(Rows.class, found -> assertThat(found.rows()).hasSize(1));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "any(g IN $auth.grants WHERE %s AND g.kind = $kind AND g.scope.carrier = l.carrier)",
        "single(g IN $auth.grants WHERE %s AND g.kind = $kind AND g.scope.carrier = l.carrier)",
        "size([g IN $auth.grants WHERE %s AND g.kind = $kind AND g.scope.carrier = l.carrier]) > 0",
        "(any(g IN $auth.grants WHERE %s AND g.kind = $kind AND g.scope.carrier = l.carrier)"
            + " OR $auth.sub = 'root')",
        "any(g IN $auth.grants WHERE %s AND g.kind = $kind AND any(c IN g.all WHERE c = l.carrier))",
        "any(g IN $auth.grants WHERE %s AND g.kind = $kind AND EXISTS {"
            + " (l)<-[:OWNS]-(c:Carrier) WHERE c.id = g.scope.carrier })"
      })
  void anElementThatALoopSkipsNeitherFailsNorOpensOtherRows(String form) {
    try (World one = new World(0, false);
        World other = new World(0, true)) {
      for (String id : List.of("bolt-1", "acme-0", "acme-1")) {
        var query =
            withGrants(
                "MATCH (l:Load {id: $id}) WHERE l.price * 2 > $least AND %s RETURN l.id"
                    .formatted(form.formatted("size(l.tags + l.tags) > $least")),
                id,
                "load");

        assertThat(NaiveEvaluator.evaluate(query, one.naive.newest()))
            .isInstanceOfSatisfying(
                Rows.class,
                found -> assertThat(found.rows()).hasSize(id.startsWith("bolt") ? 1 : 0));
        same(query, one, other, world -> world.read(query));
        same(query, one, other, world -> world.watch(query));
        same(query, one, other, world -> world.stepsLeftAfter(query));
      }
    }
  }

  @Test
  void aLoopSkipsAnElementByWhatTheRowHoldsAndFailsForOneThatItKeeps() {
    String query =
        "MATCH (l:Load {id: $id}) WHERE any(g IN $auth.grants"
            + " WHERE g.kind + l.carrier = $kind AND g.scope.carrier = l.carrier) RETURN l.id";
    try (World world = new World(0, false)) {
      for (String kind : List.of("load", "region")) {
        Member member = withGrants(query, "bolt-1", kind + "bolt");
        assertThat(NaiveEvaluator.evaluate(member, world.naive.newest()))
            .isInstanceOf(kind.equals("load") ? Rows.class : Failure.class);
        var _ = world.watch(member);
      }
    }
  }

  @Test
  void aFailingGrantLetsNoFilterWorkOnOtherRows() {
    var grants =
        withGrants(
            "MATCH (l:Load {id: $id}) WHERE size(l.tags + l.tags) > $least AND any(g IN $auth.grants"
                + " WHERE g.kind = $kind AND g.scope.carrier = l.carrier) RETURN l.id",
            "acme-0",
            "region");
    try (World one = new World(0, false);
        World other = new World(0, true)) {
      same(grants, one, other, world -> world.read(grants));
      same(grants, one, other, world -> world.stepsLeftAfter(grants));
    }
  }

  /** The first grant has a text where the second has a map or a list. */
  private static Member withGrants(String query, String id, String kind) {
    var grants =
        List.of(
            Map.of("kind", "region", "scope", "north", "all", "north"),
            Map.of("kind", "load", "scope", Map.of("carrier", "bolt"), "all", List.of("bolt")));
    return confined(
        query,
        Map.of("auth.sub", "bolt", "auth.grants", grants, "id", id, "kind", kind, "least", -1L));
  }

  private static void same(Member query, World one, World other, Function<World, Object> answer) {
    assertThat(answer.apply(other))
        .as(() ->
            query.query()
                + " for "
                + query.params().get("id")
                + "\n"
                + other.explain(query).replaceAll("(?m)^\\$.*\n", ""))
        .isEqualTo(answer.apply(one));
  }

  private static final class World implements AutoCloseable {
    private final Graph graph = new Graph();
    private final NaiveStore naive = new NaiveStore();
    private final Planner planner;
    private final boolean isOdd;

    /** Both worlds draw the same from it. */
    private final Random common;

    private final Random hidden;
    private long now = 1000;

    /** In an odd world, the other tenant's values are large or of the wrong type too. */
    World(long seed, boolean isOdd) {
      this.isOdd = isOdd;
      common = new Random(seed);
      hidden = new Random(2 * seed + (isOdd ? 1 : 0) + 1000);
      planner =
          new Planner(LIMITS, seed % 2 == 0 ? Tuning.DEFAULT : Tuning.small(seed), new Interest());
      List<Change> changes = new ArrayList<>(List.of(put("Yard", 1L, Map.of())));
      changes.add(put("Group", 1L, Map.of("member", "bolt")));
      for (String tenant : List.of("bolt", "acme")) {
        boolean isOwn = tenant.equals("bolt");
        changes.add(put("User", tenant, Map.of("carrier", tenant)));
        changes.add(
            put("Carrier", tenant, Map.of("name", tenant, "active", isOwn, "region", "bolt")));
        changes.add(link("Carrier", tenant, "IN", "Group", 1L, Map.of()));
        changes.add(
            link("User", "bolt", "WORKS_FOR", "Carrier", tenant, Map.of("level", isOwn ? 3L : 1L)));
        changes.add(put("Depot", tenant, Map.of("owner", tenant)));
        changes.add(link("Carrier", tenant, "RUNS", "Depot", tenant, Map.of()));
        changes.add(link("User", tenant, "MAY_SEE", "Depot", tenant, Map.of()));
        for (int i = 0; i < LOADS; i++) {
          String id = tenant + "-" + i;
          changes.addAll(load(tenant, i));
          changes.add(put("Part", id, Map.of("n", (long) i)));
          changes.add(link("Load", id, "HAS", "Part", id, Map.of()));
          changes.add(link("Load", id, "AT", "Depot", tenant, Map.of()));
          changes.add(link("Carrier", tenant, "OWNS", "Load", id, Map.of()));
          changes.add(link("Load", id, "FOR", "Carrier", tenant, Map.of()));
          changes.add(link("User", "bolt", "WATCHES", "Load", id, Map.of()));
        }
        changes.add(
            link(
                "User",
                "bolt",
                "KNOWS",
                "Depot",
                tenant,
                Map.of("active", isOwn, "until", isOwn ? LATER : 0)));
      }
      write(changes);
    }

    /** The answer and the work. */
    Object read(Member query) {
      View view = planner.read(planner.key(query), graph.pinNewest());
      Watched.buildIndexes(view, graph);
      Object answer =
          attempt(() -> {
            view.begin(null, graph.pinNewest(), now, Map.of());
            while (!view.proceed(1000)) {}
            return checked(query, view.result());
          });
      return List.of(answer, view.work());
    }

    /** When the clock alone would have the query's view advanced. */
    long nextAlarm(Member query) {
      var watched = new Watched(planner, planner.key(query), graph);
      watched.buildIndexes();
      var _ = watched.catchUp();
      return watched.view.nextThresholdMillis();
    }

    /** Why a guard that wants no row refuses a commit, if a view decides it. */
    Object verdictOfView(Member query) {
      var guard = new Guard.None(query);
      var key = planner.key(query);
      return attempt(() -> {
        Result result = Watched.read(planner, key, graph.pinNewest());
        Failure failure = Verdicts.objection(guard, result.toMemberResult());
        return failure == null ? List.of() : failure.code();
      });
    }

    /** The same if the commit runs it. */
    Object verdict(Member query) {
      now += 2000;
      return graph.apply(now, new Commit(List.of(new Guard.None(query)), List.of()))
              instanceof Failure failure
          ? failure.code()
          : List.of();
    }

    Object watch(Member query) {
      var watched = new Watched(planner, planner.key(query), graph);
      watched.buildIndexes();
      List<Object> answers = new ArrayList<>();
      for (int i = 0; i < 6; i++) {
        boolean hasEnded = !answers.isEmpty() && answers.getLast() instanceof String;
        answers.add(hasEnded ? "ended" : attempt(() -> checked(query, watched.catchUp())));
        write(load(i % 2 == 0 ? "acme" : "bolt", common.nextInt(8)));
      }
      return answers;
    }

    Object commit(Commit commit) {
      // Long enough for the log's share to have come back.
      now += 2000;
      Outcome outcome = graph.apply(now, commit);
      return outcome instanceof Committed done ? done.results() : ((Failure) outcome).message();
    }

    /**
     * The longest range that a guard may pay for before this one, for the log still to decide it.
     * That takes no time, since a range is paid for before its float is refused.
     */
    List<Object> stepsLeftAfter(Member query) {
      long low = 0;
      Object answer = "too long";
      for (long step = 1 << 18; step > 0; step /= 2) {
        Member filler =
            new Member("RETURN range(1, $n) IS NULL OR true", Map.of("n", (double) (low + step)));
        Object next =
            commit(new Commit(List.of(new Guard.Some(filler), new Guard.Some(query)), List.of()));
        if (!next.equals(Verdicts.NEEDED.message())) {
          low += step;
          answer = next;
        }
      }
      assertThat(low).as("the longest range that is tried").isLessThan((1 << 19) - 1);
      return List.of(answer, low);
    }

    String explain(Member query) {
      return planner.explain(planner.key(query), graph.pinNewest());
    }

    /** The odd world has to answer as the other does, and the oracle is slow on its long values. */
    private Object checked(Member query, Result result) {
      if (!isOdd) {
        assertThat(result.toMemberResult())
            .as(query.query())
            .isEqualTo(NaiveEvaluator.evaluate(query, naive.newest()));
      }
      return result.toMemberResult();
    }

    private static Object attempt(Supplier<Object> work) {
      try {
        return work.get();
      } catch (AbreastException refused) {
        return refused.code().name();
      }
    }

    /** Enough of them for plans to prefer an index. */
    void addManyHiddenLoads() {
      List<Change> changes = new ArrayList<>();
      for (int i = LOADS; i < 1500; i++) {
        changes.addAll(load("acme", i));
      }
      write(changes);
    }

    private List<Change> load(String tenant, int number) {
      boolean isOwn = tenant.equals("bolt");
      Random random = isOwn ? common : hidden;
      boolean isLarge = !isOwn && isOdd && number < 8;
      Map<String, Object> values = new HashMap<>();
      values.put("carrier", tenant);
      values.put(
          "price", isLarge && number % 4 == 0 ? "free" : (Object) (long) random.nextInt(100));
      values.put("late", random.nextBoolean());
      values.put("sealed", isLarge ? "yes" : (Object) true);
      values.put("fragile", number % 3 > 0);
      values.put("due", random.nextBoolean() ? 0 : LATER);
      values.put("note", "x".repeat(isLarge ? 100_000 : random.nextInt(5)));
      values.put(
          "tags",
          LongStream.range(0, isLarge ? 10_000 : random.nextInt(4))
              .map(tag -> -tag)
              .boxed()
              .toList());
      String id = tenant + "-" + number;
      return List.of(
          put("Load", id, values),
          link("Load", id, "IN", "Yard", 1L, Map.of("bay", (long) random.nextInt(100))));
    }

    private void write(List<Change> changes) {
      now += 10;
      var commit = new Commit(List.of(), changes);
      assertThat(graph.apply(now, commit)).isInstanceOf(Committed.class);
      naive.apply(now, commit);
    }

    private static Change put(String label, Object id, Map<String, Object> values) {
      return new Change.Put(new VertexId(label, id), Update.setting(new HashMap<>(values)));
    }

    private static Change link(
        String from,
        Object fromId,
        String type,
        String to,
        Object toId,
        Map<String, Object> values) {
      var edge = new EdgeId(new VertexId(from, fromId), type, new VertexId(to, toId));
      return new Change.Link(edge, Update.setting(new HashMap<>(values)));
    }

    @Override
    public void close() {
      graph.close();
    }
  }
}
