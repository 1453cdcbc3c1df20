package dev.abreast.view;

import dev.abreast.cypher.Policies;
import dev.abreast.model.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Random queries of the tenant "bolt" about loads, with each way of writing its permission. */
final class TenantQueries {
  private static final String ME = "(u:User {id: $auth.sub})";
  private static final String OWN = "EXISTS { " + ME + "-[:MAY_SEE]->()<-[:AT]-(l) }";

  /** It leads to the other tenant's loads too. */
  private static final String NEAR = ME + "-[:KNOWS]->(d)<-[:AT]-LOAD";

  /** It shows which vertex is the row, where the permission is a fixed condition on another. */
  private static final String CHOSEN = "l.price >= $least";

  private static final String WATCHED = ME + "-[:WATCHES]->(l:Load {id: $id})";

  /** One edge joins the user to each load, the other tenant's too. */
  private static final String WATCHES = ME + "-[:WATCHES]->LOAD";

  /**
   * {@code LOAD} stands for the load's pattern, {@code TESTS} for a WHERE that is not at the end,
   * and {@code test} for the part of the permission that is written among the other conditions. A
   * {@code FILTER} or a {@code FLAG} in that is one more of those.
   */
  private record Form(String match, String test) {
    /** Whether it needs no subquery, loop or probe. */
    boolean isPlain() {
      return Stream.of("EXISTS", "any(", "c IN $auth.carriers WHERE", "->")
              .noneMatch(test::contains)
          && Stream.of("[:KNOWS]", WATCHES).noneMatch(match::contains);
    }
  }

  private static final List<Form> FORMS =
      List.of(
          new Form("MATCH " + ME + "-[:MAY_SEE]->(:Depot)<-[:AT]-LOAD", ""),
          new Form("MATCH LOAD-[:AT]->(:Depot)<-[:MAY_SEE]-(u:User)", "u.id = $auth.sub"),
          new Form("MATCH " + ME + "-[:MAY_SEE]->(d) MATCH (d)<-[:AT]-LOAD", ""),
          new Form("MATCH " + ME + " OPTIONAL MATCH (u)-[:MAY_SEE]->(d)<-[:AT]-LOAD", ""),
          new Form("MATCH " + ME + "-[m:KNOWS]->(:Depot)<-[:AT]-LOAD", "m.active"),
          new Form("MATCH " + ME + "-[m:KNOWS]->(:Depot)<-[:AT]-LOAD", "m.until > timestamp()"),
          new Form("MATCH " + ME + "-[:MAY_SEE]->(:Depot)<-[:AT*1..2]-LOAD", ""),
          new Form("MATCH (:Yard {id: 1})<-[:IN]-LOAD<-[:OWNS]-(:Carrier {id: $auth.carrier})", ""),
          new Form(
              "MATCH " + ME + "-[:KNOWS]->(d)<-[:AT]-LOAD, (d)<-[:RUNS]-(:Carrier {name: 'bolt'})",
              ""),
          new Form(
              "MATCH ANY SHORTEST (:Yard {id: 1}) (()<-[:IN]-(l:Load) TESTS)+ (z) WITH z AS l",
              "l.carrier = $auth.carrier"),
          new Form(
              "MATCH " + ME + "-[:MAY_SEE]->(:Depot)<-[:AT]-LOAD" + ", (:Yard {id: 1})".repeat(32),
              ""),
          new Form("MATCH LOAD", "l.carrier = $auth.carrier"),
          new Form(
              "MATCH " + ME + "-[:KNOWS]->(d)<-[:AT]-LOAD<-[:OWNS]-(:Carrier {id: $auth.carrier})",
              ""),
          new Form(
              "MATCH " + ME + "-[:KNOWS]->(d)<-[:AT]-LOAD, (u)-[:MAY_SEE]->(own)",
              "l.carrier = own.id"),
          new Form("MATCH " + ME + "-[:KNOWS]->(d)<-[:AT]-LOAD", "l.carrier = u.carrier"),
          new Form("MATCH LOAD", "l.carrier IN $auth.carriers"),
          new Form("MATCH LOAD", "toLower(l.carrier) STARTS WITH $auth['carrier']"),
          new Form("MATCH LOAD", "any(c IN $auth.carriers WHERE c = l.carrier)"),
          new Form("MATCH LOAD", "(l.carrier = $auth.carrier OR l.carrier = 'public')"),
          new Form("MATCH (:Yard {id: 1})<-[e:IN]-LOAD", "l.carrier = $auth.carrier"),
          new Form("MATCH LOAD", "EXISTS { " + ME + "-[:MAY_SEE]->()<-[:AT]-(l) }"),
          new Form("MATCH " + ME + ", LOAD", "(u)-[:MAY_SEE]->()<-[:AT]-(l)"),
          new Form("MATCH " + ME + ", LOAD", "l.carrier = u.carrier"),
          new Form("MATCH " + ME + ", LOAD MATCH (u)-[:MAY_SEE]->(:Depot)<-[:AT]-(l)", ""),
          new Form(
              "MATCH " + ME + " WITH u, coalesce($least, u.least) AS least MATCH LOAD",
              "l.price >= least AND (u)-[:MAY_SEE]->()<-[:AT]-(l)"),
          new Form(
              "WITH [c IN $auth.carriers WHERE c <> $text] AS mine MATCH LOAD",
              "l.carrier IN mine"),
          new Form(
              "MATCH LOAD",
              "((l.price >= $least AND l.price + 1 > 0 AND l.carrier = $auth.carrier) OR $auth.sub = 'root')"),
          new Form("MATCH LOAD WITH l", "l.carrier = $auth.carrier"),
          new Form("MATCH LOAD MATCH (l)<-[:OWNS]-(:Carrier {id: $auth.carrier})", ""),
          new Form("WITH $auth.carrier AS mine MATCH LOAD", "l.carrier = mine"),
          new Form("UNWIND $auth.carriers AS c MATCH (:Carrier {id: c})-[:OWNS]->LOAD", ""),
          new Form(
              "MATCH " + ME + "-[:MAY_SEE]->(x) WITH collect(x) AS mine MATCH LOAD-[:AT]->(d)",
              "d IN mine"),
          new Form("MATCH " + NEAR + "<-[:OWNS]-(c:Carrier {name: $auth.carrier})", ""),
          new Form("MATCH " + NEAR + "<-[:OWNS]-(c:Carrier)", "c.name IN $auth.carriers"),
          new Form("MATCH " + NEAR + "<-[:OWNS]-(c)", "toLower(c.name) = u.carrier"),
          new Form("MATCH " + NEAR + "<-[:OWNS]-(c)-[:RUNS]->(e {owner: $auth.carrier})", ""),
          new Form(
              "MATCH " + NEAR + "<-[:OWNS]-(c)",
              "EXISTS { (c)-[:RUNS]->()<-[:MAY_SEE]-(:User {id: $auth.sub}) }"),
          new Form(
              "MATCH " + ME + "-[:KNOWS]->(d) MATCH (d)<-[:AT]-LOAD<-[:OWNS]-(c:Carrier)",
              "c.name = $auth.carrier"),
          new Form("MATCH " + NEAR + ", (d)<-[:RUNS]-(c:Carrier {name: $auth.carrier})", ""),
          new Form("MATCH " + WATCHED + "<-[:OWNS]-(c {active: true})<-[:WORKS_FOR]-(u)", ""),
          new Form("MATCH " + WATCHES + "<-[:OWNS]-(c {active: true})<-[:WORKS_FOR]-(u)", CHOSEN),
          new Form("MATCH " + WATCHES + "<-[:OWNS]-(c)<-[w:WORKS_FOR]-(u)", "w.level > 2"),
          new Form("MATCH " + WATCHES + "-[:FOR]->(c:Carrier {name: $auth.carrier})", ""),
          new Form("MATCH " + WATCHED + "<-[:OWNS]-(c)<-[w:WORKS_FOR]-(u)", "w.level > 2"),
          new Form(
              "MATCH " + NEAR + "<-[:OWNS]-(c:Carrier)<-[:WORKS_FOR]-(u)",
              "c.name = 'bolt' AND " + CHOSEN),
          new Form(
              "MATCH " + NEAR + "<-[:OWNS]-(c {active: true})-[:IN]->(g {member: $auth.sub})",
              CHOSEN),
          new Form("MATCH " + NEAR + ", (u)-[:WORKS_FOR]->(c:Carrier {name: 'admins'})", CHOSEN),
          new Form("MATCH " + NEAR + "-[:FOR]->(c:Carrier {name: $auth.carrier})", ""),
          new Form("MATCH " + NEAR + "-[:FOR]->(c {region: $auth.sub, active: true})", CHOSEN),
          new Form("MATCH LOAD-[:AT]->(d) MATCH " + ME + "-[:MAY_SEE]->(d) WITH l", ""),
          new Form("MATCH LOAD<-[:OWNS]-(c) WITH l, c WHERE c.id = $auth.carrier WITH l", ""),
          new Form("MATCH LOAD WITH l, " + OWN + " AS ok WHERE ok WITH l", ""),
          new Form(
              "MATCH LOAD CALL (l) { MATCH " + ME + "-[:MAY_SEE]->()<-[:AT]-(l) RETURN u } WITH l",
              ""),
          new Form(
              "MATCH LOAD WITH collect(l) AS ls UNWIND [l IN ls TESTS] AS l",
              "l.carrier = $auth.carrier"),
          new Form(
              "MATCH LOAD WITH l AS k WHERE any(l IN [k] TESTS) WITH k AS l",
              "l.carrier = $auth.carrier"),
          new Form("MATCH LOAD", "any(c IN $auth.carriers WHERE FILTER AND c = l.carrier)"),
          new Form("MATCH LOAD", "single(c IN $auth.carriers WHERE FILTER AND c = l.carrier)"),
          new Form("MATCH LOAD", "any(c IN [l.carrier] WHERE FILTER AND c = $auth.carrier)"),
          new Form("MATCH LOAD", "size([c IN $auth.carriers WHERE FILTER AND c = l.carrier]) > 0"),
          new Form("MATCH LOAD", "NOT none(c IN $auth.carriers WHERE FILTER AND c = l.carrier)"),
          new Form(
              "MATCH LOAD",
              "(any(c IN $auth.carriers WHERE FILTER AND c = l.carrier) OR $auth.sub = 'root')"),
          new Form(
              "MATCH LOAD",
              "any(c IN $auth.carriers WHERE FILTER AND (l)<-[:OWNS]-(:Carrier {id: c}))"),
          new Form(
              "MATCH LOAD",
              "any(c IN $auth.carriers WHERE EXISTS { (l)<-[:OWNS]-(:Carrier {id: c}) WHERE FILTER })"),
          new Form(
              "MATCH LOAD",
              "any(c IN $auth.carriers WHERE any(k IN [l.carrier] WHERE FILTER AND k = c))"),
          new Form(
              "MATCH (u:User), LOAD",
              "u.id = $auth.sub AND any(c IN [u.carrier] WHERE FILTER AND c = l.carrier)"),
          new Form(
              "WITH [c IN $auth.carriers WHERE c <> $text] AS mine MATCH LOAD WITH l, mine",
              "any(c IN mine WHERE FILTER AND c = l.carrier)"),
          new Form("MATCH LOAD MATCH (:User {id: $auth.sub, admin: true}) WITH l", ""),
          new Form("MATCH LOAD MATCH " + ME + " WITH l, u WHERE u.admin WITH l", ""),
          new Form("MATCH " + ME + " MATCH LOAD MATCH (u)-[:HAS]->(:Role) WITH l", ""),
          new Form("MATCH LOAD WITH l", "$auth.sub = 'root'"),
          new Form("MATCH LOAD", "NOT (NOT (FILTER) OR l.carrier <> $auth.carrier)"),
          new Form("MATCH LOAD", "((FILTER AND " + OWN + ") OR $auth.sub = 'root')"),
          new Form("MATCH LOAD", "((FILTER AND FLAG AND " + OWN + ") OR $auth.sub = 'root')"),
          new Form("MATCH LOAD", "((FILTER AND l.carrier = $auth.carrier) OR $auth.sub = 'root')"),
          new Form("MATCH LOAD WITH l", "($auth.sub = 'root' OR (FILTER AND " + OWN + "))"),
          new Form(
              "MATCH " + ME + ", LOAD",
              "((FILTER AND (u)-[:MAY_SEE]->()<-[:AT]-(l)) OR (FILTER AND u.admin))"),
          new Form(
              "MATCH LOAD",
              "((l.price >= $least AND l.open) OR (FILTER AND any(c IN $auth.carriers WHERE c = l.carrier)))"),
          new Form("MATCH LOAD", "EXISTS { " + ME + "-[m:KNOWS]->()<-[:AT]-(l) WHERE m.active }"));

  private static final List<String> POLICIES =
      List.of(
          "this.carrier = $auth.carrier",
          "toLower(this.carrier) STARTS WITH $auth.carrier",
          "any(c IN $auth.carriers WHERE c CONTAINS this.carrier)",
          "(this)<-[:OWNS]-(:Carrier {id: $auth.carrier})",
          "(this)-[:AT]->(:Depot)<-[:MAY_SEE]-(:User {id: $auth.sub})",
          "$auth.sub = 'root' OR EXISTS { (this)-[:FOR]->(c) WHERE c.active }");

  /** Each accepts the tenant's own loads, and fails for the other's. */
  private static final List<String> FAILING =
      List.of(
          "this.carrier IN CASE this.carrier WHEN 'bolt' THEN $auth.carriers ELSE $auth.sub END",
          "1 / size(replace(this.carrier, 'acme', '')) < size($auth.sub)",
          "EXISTS { (this)<-[:OWNS]-(c) WHERE c.active OR toBoolean(size($auth.sub) / 0) }");

  private static final List<String> UNPROTECTED =
      List.of(
          "MATCH LOAD",
          "MATCH LOAD WITH l",
          "MATCH (:Yard {id: 1})<-[e:IN]-LOAD",
          "MATCH (:Yard {id: 1})<-[e:IN]-(l)",
          "MATCH (:Part {id: $id})<-[:HAS]-LOAD",
          "MATCH (y:Yard) OPTIONAL MATCH (y)<--LOAD",
          "MATCH " + ME + "-[:MAY_SEE]->(:Depot)<-[:AT]-LOAD",
          "MATCH (:Yard {id: 1})<-[e:IN]-LOAD<-[:OWNS]-(:Carrier {id: $auth.carrier})",
          "MATCH (:Depot {id: 'acme'})<-[:AT*1..2]-LOAD",
          "MATCH w = (:Yard {id: 1})-[:IN|HAS*2]-(z) WHERE all(l IN nodes(w)[1..2] TESTS) WITH z AS l",
          "MATCH (z:Depot) WHERE EXISTS { (z)<--LOAD TESTS } WITH z AS l",
          "MATCH ANY SHORTEST (:Yard {id: 1}) (()<-[:IN]-(l:Load) TESTS)+ (z) WITH z AS l",
          "MATCH ANY CHEAPEST (:Yard {id: 1}) (()<-[r:IN]-(l) TESTS COST r.bay + 1 - $least / 90)+ (z) WITH z AS l");

  /** An index could answer each. */
  private static final List<String> SOUGHT =
      List.of(
          "",
          "l.late",
          "l.price = $least",
          "l.price > $least AND l.price < $least + 20",
          "-1 IN l.tags");

  private static final String BY_IDS = "l.id IN [$id, 'bolt-1']";

  /** They have one answer in both graphs, though the values differ in size. */
  private static final List<String> COMMON_FLAGS =
      List.of("l.fragile", "l.note IS NOT NULL", "NOT l.tags IS NULL", "NOT l.note = true");

  private static final List<String> FILTERS =
      List.of(
          "l.price >= $least",
          "l.price * 2 < $least",
          "100 / l.price > 1",
          "l.due < timestamp() + $least",
          "l.note <> $text",
          "l.note =~ '.*x'",
          "size(l.tags + $tags) > 2",
          "any(t IN $tags WHERE t IN l.tags)",
          "none(t IN l.tags WHERE t IN $tags)",
          "EXISTS { (l)-[:HAS]->(p) WHERE p.n < l.price }",
          "CASE WHEN l.price > $least THEN size($tags + $tags) ELSE 0 END >= 0");

  /** Within a permission, a test that no caller has a hand in is part of that permission. */
  private static final List<String> STEERED =
      FILTERS.stream().filter(each -> each.contains("$")).toList();

  private static final List<String> RESULTS =
      List.of(
          "l.id, l.price",
          "l",
          "l.id ORDER BY l.price DESC LIMIT 3",
          "l.id, size(l.tags), CASE WHEN l.price > $least THEN $text + $text END IS NULL",
          "count(*), sum(l.price)",
          "l.id, COUNT { (l)-[:HAS]->() }");

  private final Random random;

  private TenantQueries(long seed) {
    random = new Random(seed);
  }

  /** Two queries in each form: one with a flag among its conditions, and one without. */
  static List<Member> of(long seed) {
    var queries = new TenantQueries(seed);
    List<Member> all = new ArrayList<>();
    for (Form form : FORMS) {
      all.add(queries.query(form, false));
      all.add(queries.query(form, true));
    }
    Collections.shuffle(all, queries.random);
    return all;
  }

  /**
   * Queries with no permission of their own, each under some policy that hides the other's loads.
   */
  static List<Member> underPolicies(long seed) {
    return under(POLICIES, 4, seed);
  }

  /** The same under policies that fail for those loads. */
  static List<Member> underFailingPolicies(long seed) {
    return under(FAILING, 1, seed);
  }

  /** Queries whose own condition on the tenant fails for those loads. */
  static List<Member> withFailingConditions(long seed) {
    var queries = new TenantQueries(seed);
    // An AND inside a loop goes on after an error, as it would inside a policy.
    return UNPROTECTED.stream()
        .filter(match -> !match.contains(" all("))
        .map(match -> new Form(match, queries.pick(FAILING).replace("this", "l")))
        .map(queries::withSought)
        .toList();
  }

  /** Some of the forms, each with a filter that an index could answer. */
  static List<Member> sought(long seed) {
    var queries = new TenantQueries(seed);
    return FORMS.stream()
        .filter(_ -> queries.random.nextInt(3) == 0)
        .map(queries::withSought)
        .toList();
  }

  private Member withSought(Form form) {
    String sought = pick(SOUGHT.subList(2, SOUGHT.size()));
    return query(
        new Form(form.match, form.test.isEmpty() ? sought : sought + " AND " + form.test), false);
  }

  private static List<Member> under(List<String> conditions, int times, long seed) {
    var queries = new TenantQueries(seed);
    List<Member> all = new ArrayList<>();
    for (String match : UNPROTECTED) {
      // An odd seed takes each vertex for a hub. In a search, the waits for their copies would use
      // up the limit, so its policy has no subquery.
      boolean isPlain = seed % 2 == 1 && match.contains(" ANY ");
      List<String> choice =
          conditions.stream().filter(each -> !(isPlain && each.contains("(this)"))).toList();
      for (int i = 0; i < times; i++) {
        var policies = new Policies(Map.of("Load", queries.pick(choice)), Map.of());
        Member query = queries.query(new Form(match, queries.pick(SOUGHT)), false);
        all.add(
            (i == 0 ? policies : policies.whereMixed(Set.of())).applyTo(query, Policies.Use.NAMED));
      }
    }
    return all;
  }

  private Member query(Form form, boolean hasFlag) {
    List<String> tests = new ArrayList<>();
    tests.add(form.test.replace("FILTER", pick(STEERED)).replace("FLAG", pick(COMMON_FLAGS)));
    String load = pick(List.of("(l:Load)", "(l:Load {id: $id})", "(l:Load {id: $id})"));
    if (load.equals("(l:Load)") && !form.match.contains("LOAD WITH") && random.nextBoolean()) {
      tests.add(BY_IDS);
    }
    for (int i = random.nextInt(3); i >= 0; i--) {
      tests.add(pick(FILTERS));
    }
    // Over many rows a flag goes before a subquery or a probe, and the work tells how many have it.
    // So those get one that is the same in both graphs.
    boolean hidesFlag = load.contains("$id") || (tests.contains(BY_IDS) && form.isPlain());
    if (hasFlag) {
      tests.add(hidesFlag && !form.match.contains("LOAD WITH") ? "l.late" : pick(COMMON_FLAGS));
    }
    if (form.match.contains("[e:") && random.nextBoolean()) {
      tests.add("e.bay > $least");
    }
    if (tests.stream().skip(1).noneMatch(each -> each.contains("$"))) {
      // A caller who gives no value has nothing to search with.
      tests.add("$least >= 0");
    }
    tests.remove("");
    Collections.shuffle(tests, random);
    Map<String, Object> params = new HashMap<>();
    params.put("auth", Map.of("carrier", "bolt"));
    params.put("auth.sub", "bolt");
    params.put("auth.carrier", "bolt");
    params.put("auth.carriers", List.of("bolt", "zip"));
    params.put("id", pick(List.of("acme-", "acme-", "bolt-")) + random.nextInt(8));
    params.put("least", (long) random.nextInt(100));
    params.put("text", "x".repeat(pick(List.of(3, 3000))));
    params.put("tags", LongStream.range(0, pick(List.of(3, 3, 3000))).boxed().toList());
    String where = " WHERE " + String.join(" AND ", tests);
    String match =
        form.match.contains("TESTS") ? form.match.replace("TESTS", where) : form.match + where;
    return new Member(match.replace("LOAD", load) + " RETURN " + pick(RESULTS), params);
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
