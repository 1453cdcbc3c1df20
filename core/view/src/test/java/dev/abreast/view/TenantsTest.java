package dev.abreast.view;

import static dev.abreast.view.TenantWorld.LATER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.cypher.Policies;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Member;
import dev.abreast.model.Rows;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.oracle.NaiveEvaluator;
import dev.abreast.oracle.Seeds;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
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
  private static final Policies OWN_LOADS =
      new Policies(Map.of("Load", "this.carrier = $auth.sub"), Map.of()).whereMixed(Set.of());

  static LongStream seeds() {
    // Three found a loop that tested hidden rows before its claim. The last builds an index.
    return Seeds.of(4, 17, 900004, 900005, 235330112);
  }

  /** The queries that have no condition on the tenant, and those that have one, under policies. */
  static List<Member> served(long seed) {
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
    try (TenantWorld world = new TenantWorld(seed, false)) {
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
    try (TenantWorld one = new TenantWorld(seed, false);
        TenantWorld other = new TenantWorld(seed, true)) {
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
    try (TenantWorld one = new TenantWorld(seed, false);
        TenantWorld other = new TenantWorld(seed, true)) {
      for (Member query : served(seed)) {
        same(query, one, other, world -> world.watch(query));
      }
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aGuardThatWantsNoRowHasOneVerdictInBothGraphsAndAtAnyLength(long seed) {
    try (TenantWorld one = new TenantWorld(seed, false);
        TenantWorld other = new TenantWorld(seed, true)) {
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
    try (TenantWorld one = new TenantWorld(0, false);
        TenantWorld other = new TenantWorld(0, true)) {
      for (TenantWorld world : List.of(one, other)) {
        world.write(
            List.of(
                TenantWorld.put(
                    "Search", 1L, Map.of("price", "free", "late", true, "carrier", "bolt")),
                TenantWorld.link("User", "bolt", "KEEPS", "Search", 1L, Map.of())));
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
    try (TenantWorld one = new TenantWorld(0, false);
        TenantWorld other = new TenantWorld(0, true)) {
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
    try (TenantWorld one = new TenantWorld(0, false);
        TenantWorld other = new TenantWorld(0, true)) {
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
    try (TenantWorld one = new TenantWorld(0, false);
        TenantWorld other = new TenantWorld(0, true)) {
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
    try (TenantWorld one = new TenantWorld(0, false);
        TenantWorld other = new TenantWorld(0, true)) {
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
    try (TenantWorld one = new TenantWorld(0, false);
        TenantWorld other = new TenantWorld(0, true)) {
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
    try (TenantWorld one = new TenantWorld(0, false);
        TenantWorld other = new TenantWorld(0, true)) {
      var saved = TenantWorld.put("Part", "bolt-39", Map.of("late", true));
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
    try (TenantWorld world = new TenantWorld(0, false)) {
      Map<String, Object> eta = Map.of("eta", LATER);
      world.write(
          List.of(
              TenantWorld.put("Load", "acme-1", eta),
              TenantWorld.link("Load", "acme-1", "IN", "Yard", 1L, eta)));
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
    try (TenantWorld world = new TenantWorld(0, false)) {
      for (String tenant : List.of("acme", "bolt")) {
        Map<String, Object> eta = Map.of("eta", tenant.equals("acme") ? LATER : 2 * LATER);
        world.write(
            List.of(
                TenantWorld.put("Load", tenant + "-1", eta),
                TenantWorld.link("Carrier", tenant, "OWNS", "Load", tenant + "-1", eta)));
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
    try (TenantWorld one = new TenantWorld(0, false);
        TenantWorld other = new TenantWorld(0, true)) {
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
    try (TenantWorld one = new TenantWorld(0, false);
        TenantWorld other = new TenantWorld(0, true)) {
      List.of(one, other).forEach(TenantWorld::addManyHiddenLoads);
      same(query, one, other, world -> world.stepsLeftAfter(query));
    }
  }

  @Test
  void withNoPolicyTheMeasureOfWorkTellsTheGraphsApart() {
    var query =
        new Member(
            "MATCH (l:Load {price: $free}) WHERE l.carrier <> $auth.rival RETURN l.id",
            Map.of("auth.rival", "acme", "free", "free"));
    try (TenantWorld one = new TenantWorld(0, false);
        TenantWorld other = new TenantWorld(0, true)) {
      List.of(one, other).forEach(TenantWorld::addManyHiddenLoads);
      assertThat(other.stepsLeftAfter(query)).isNotEqualTo(one.stepsLeftAfter(query));
    }
  }

  @Test
  void aCommitMakesAllComparisonsThatCouldBeThePolicy() {
    var query =
        confined(
            "MATCH (u:Carrier {id: $auth.sub}), (l:Load {sealed: u.active, carrier: u.name}) RETURN l.id",
            Map.of("auth.sub", "bolt"));
    try (TenantWorld one = new TenantWorld(0, false);
        TenantWorld other = new TenantWorld(0, true)) {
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
    try (TenantWorld one = new TenantWorld(0, false);
        TenantWorld other = new TenantWorld(0, true)) {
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
    try (TenantWorld one = new TenantWorld(0, false);
        TenantWorld other = new TenantWorld(0, true)) {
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
    try (TenantWorld one = new TenantWorld(0, false);
        TenantWorld other = new TenantWorld(0, true)) {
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
    try (TenantWorld world = new TenantWorld(0, false)) {
      world.write(
          LongStream.range(0, 1500)
              .mapToObj(id -> TenantWorld.put("Load", id, Map.of("price", id)))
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
    try (TenantWorld one = new TenantWorld(0, false);
        TenantWorld other = new TenantWorld(0, true)) {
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
      try (TenantWorld one = new TenantWorld(0, false);
          TenantWorld other = new TenantWorld(0, true)) {
        same(query, one, other, world -> world.watch(query));
        same(query, one, other, world -> world.commit(Commit.of(new Change.Cypher(query))));
      }
    }
  }

  @Test
  void aRankingWhosePermissionComesLaterFollowsItAndFailsAsWritten() {
    try (TenantWorld world = new TenantWorld(0, false)) {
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
              world.write(List.of(TenantWorld.put("User", "bolt", Map.of("admin", admin))));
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
    try (TenantWorld one = new TenantWorld(0, false);
        TenantWorld other = new TenantWorld(0, true)) {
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
    try (TenantWorld world = new TenantWorld(0, false)) {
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
    try (TenantWorld one = new TenantWorld(0, false);
        TenantWorld other = new TenantWorld(0, true)) {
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
    try (TenantWorld world = new TenantWorld(0, false)) {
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
    try (TenantWorld one = new TenantWorld(0, false);
        TenantWorld other = new TenantWorld(0, true)) {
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

  static void same(
      Member query, TenantWorld one, TenantWorld other, Function<TenantWorld, Object> answer) {
    assertThat(answer.apply(other))
        .as(() ->
            query.query()
                + " for "
                + query.params().get("id")
                + "\n"
                + other.explain(query).replaceAll("(?m)^\\$.*\n", ""))
        .isEqualTo(answer.apply(one));
  }
}
