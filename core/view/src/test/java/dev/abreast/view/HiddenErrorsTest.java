package dev.abreast.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.cypher.Policies;
import dev.abreast.graph.Graph;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import dev.abreast.model.Rows;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.oracle.Seeds;
import dev.abreast.view.terms.ViewLimits;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A query under a policy gives the rows or the error that it gives with no policy and no claim, on
 * a graph that lacks the hidden rows. It does so as a read, as a statement and as a guard, in any
 * order of its conditions. {@code -Dseeds=N} runs more seeds.
 */
final class HiddenErrorsTest {
  private static final int QUERIES = 60;

  /** Each accepts the tenant's own loads. Some fail for other loads. */
  private static final List<String> POLICIES =
      List.of(
          "this.carrier = $auth.carrier",
          "this.carrier IN $auth.carriers",
          "$auth.sub IN this.readers",
          "this.public OR this.carrier = $auth.carrier",
          ofUser("this.carrier = u.carrier"),
          ofUser("this.carrier IN u.carriers"),
          ofUser("u.id IN this.readers"),
          ofUser("toLower(this.carrier) = u.carrier"),
          ofUser("this.public OR this.carrier = u.carrier"),
          ofUser("any(c IN u.carriers WHERE c = toLower(this.carrier))"));

  private static final List<String> FILTERS =
      List.of(
          "l.price / l.km > u.least",
          "l.price / l.km > least",
          "l.price / l.km > s.least",
          "l.price / l.km > $least",
          "l.price > u.least",
          "l.price > u.least + $least",
          "l.price / $least > u.least",
          "10 / (l.price - $least) > 0",
          "l.km > u.least",
          "l.km > least",
          "l.km <> least",
          "l.km <> u.least",
          "l.km <> 0",
          "l.price > 3",
          "l.km >= $least",
          "NOT (u)-[:MUTED]->(l)",
          "NOT (l)-[:ON]->()",
          "(l.owner = $auth.sub OR l.price / l.km > 1)",
          "(l.agent = $auth.sub OR l.price / l.km > $least)",
          "(l.agent = $auth.sub OR l.km < $least)");

  private static final List<String> PATTERNS =
      List.of(
          "MATCH (u:User {id: $auth.sub}), (l:Load)",
          "MATCH (u:User {id: $auth.sub}) MATCH (l:Load)",
          "MATCH (u:User {id: $auth.sub}), (l:Load) WITH *");

  private static final Map<String, Object> CLAIMS =
      Map.of("sub", "ann", "carrier", "bolt", "carriers", List.of("bolt"));

  private final Planner planner = new Planner(ViewLimits.DEFAULT);
  private long now;

  private static String ofUser(String condition) {
    return "EXISTS { (u:User {id: $auth.sub}) WHERE " + condition + " }";
  }

  static LongStream seeds() {
    return Seeds.of(6);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aHiddenRowChangesNoAnswerAndAnOwnRowsErrorCounts(long seed) {
    var random = new Random(seed);
    try (Graph whole = new Graph();
        Graph visible = new Graph()) {
      List<Change> own = ownPart(random);
      apply(visible, new Commit(List.of(), own));
      apply(whole, new Commit(List.of(), own));
      for (int i = 0; i < QUERIES; i++) {
        apply(whole, new Commit(List.of(), hiddenLoads(random)));
        List<String> tests = new ArrayList<>(List.of("l.id >= 0"));
        for (int more = random.nextInt(4); more >= 0; more--) {
          tests.add(pick(FILTERS, random));
        }
        String pattern = "MATCH (s:Setting {id: 1}) WITH s, 0 AS least " + pick(PATTERNS, random);
        long least = random.nextInt(3);
        Object expected = read(visible, query(pattern, tests, least, "claim_"));
        if (random.nextBoolean()) {
          tests.add("l.carrier = $auth.carrier");
        }
        var policies = new Policies(Map.of("Load", pick(POLICIES, random)), Map.of());
        Collections.shuffle(tests, random);
        Member query = policies.applyTo(query(pattern, tests, least, "auth."), Policies.Use.NAMED);

        assertThat(List.of(read(whole, query), asStatement(whole, query)))
            .as("%s with %d", query.query(), least)
            .containsOnly(expected);
        boolean hasRow = !(expected instanceof Rows found && found.rows().isEmpty());
        Object verdict = expected instanceof Rows ? hasRow : expected;
        assertThat(verdict(whole, new Guard.Some(query))).as(query.query()).isEqualTo(verdict);
        assertThat(verdict(whole, new Guard.None(query)))
            .as(query.query())
            .isEqualTo(expected instanceof Rows ? !hasRow : expected);
      }
    }
  }

  /** Under another prefix than {@code auth.}, the claims are plain parameters. */
  private static Member query(String pattern, List<String> tests, long least, String prefix) {
    Map<String, Object> params = new HashMap<>(Map.of("least", least));
    CLAIMS.forEach((name, value) -> params.put(prefix + name, value));
    String text = pattern + " WHERE " + String.join(" AND ", tests) + " RETURN l.id ORDER BY l.id";
    return new Member(text.replace("$auth.", "$" + prefix), params);
  }

  private Object read(Graph graph, Member query) {
    Object result = Watched.read(planner, planner.key(query), graph.pinNewest()).toMemberResult();
    return result instanceof Failure failure ? failure.code() : result;
  }

  private Object asStatement(Graph graph, Member query) {
    Object outcome = apply(graph, Commit.of(new Change.Cypher(query)));
    return outcome instanceof Committed done ? done.results().getFirst() : outcome;
  }

  /** Whether a guard holds, or its error. */
  private Object verdict(Graph graph, Guard guard) {
    Object outcome = apply(graph, new Commit(List.of(guard), List.of()));
    return outcome instanceof Committed || outcome == ErrorCode.GUARD_FAILED
        ? outcome instanceof Committed
        : outcome;
  }

  private Object apply(Graph graph, Commit commit) {
    now += 10_000;
    Object outcome = graph.apply(now, commit);
    return outcome instanceof Failure failure ? failure.code() : outcome;
  }

  private static List<Change> ownPart(Random random) {
    Map<String, Object> user = Map.of("carrier", "bolt", "carriers", List.of("bolt"), "least", 0L);
    List<Change> all = new ArrayList<>();
    all.add(new Change.Put(new VertexId("User", "ann"), Update.setting(user)));
    all.add(new Change.Put(new VertexId("Setting", 1L), Update.setting(Map.of("least", 1L))));
    for (long id = 0; id < 4; id++) {
      all.add(load(id, "bolt", List.of("ann"), false, random));
    }
    return all;
  }

  private static List<Change> hiddenLoads(Random random) {
    return LongStream.range(10, 16)
        .mapToObj(id ->
            load(
                id,
                pick(List.of("acme", 7L), random),
                pick(List.of(List.of("bob"), "bob"), random),
                pick(List.of(false, "no"), random),
                random))
        .toList();
  }

  private static Change load(long id, Object carrier, Object readers, Object flag, Random random) {
    Map<String, Object> values =
        Map.of(
            "carrier", carrier,
            "readers", readers,
            "public", flag,
            "price", (long) random.nextInt(6),
            "km", (long) random.nextInt(3));
    return new Change.Put(new VertexId("Load", id), Update.setting(values));
  }

  private static <T> T pick(List<T> choices, Random random) {
    return choices.get(random.nextInt(choices.size()));
  }
}
