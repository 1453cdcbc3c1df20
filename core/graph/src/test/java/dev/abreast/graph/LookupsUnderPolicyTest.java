package dev.abreast.graph;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.abreast.cypher.Policies;
import dev.abreast.graph.constraint.ConstraintCommand;
import dev.abreast.graph.memory.Scale;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Constraint;
import dev.abreast.model.EdgeId;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import dev.abreast.model.MemberResult;
import dev.abreast.model.Outcome;
import dev.abreast.model.Rows;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.oracle.NaiveEvaluator;
import dev.abreast.oracle.NaiveStore;
import dev.abreast.oracle.Seeds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The filters of a console's guards and statements find rows through indexes, under a policy. */
final class LookupsUnderPolicyTest {
  private static final String PATH = "(this)-[:OF]->(:Team)<-[:MEMBER_OF]-(:User {id: $auth.sub})";

  /** Each hides the loads of acme, and gives keys for all that it shows. */
  private static final List<String> KEYED =
      List.of(
          "this.tenant = $auth.tenant",
          "this.tenant IN $auth.tenants",
          "this.tenant IN [(:User {id: $auth.sub})-[:MEMBER_OF]->(t:Team) | t.id]",
          "this.owner = $auth.sub OR this.public",
          "$auth.admin OR this.tenant = toLower($auth.tenant)",
          "this.tenant = $auth.tenant AND (this.owner = $auth.sub OR this.public = true)",
          "this.tenant IN $auth.tenants AND this.deleted IS NULL",
          "$auth.sub IN this.readers",
          "this.owner = $auth.sub OR any(name IN [$auth.sub, 7] WHERE name IN this.readers)");

  private static final List<String> SECRETS =
      List.of("this.owner = 'nobody'", "$auth.admin OR this.owner = 'ann'", "this.owner < 'b'");

  private static final List<Object> CROWD =
      LongStream.range(100, 400).<Object>mapToObj(Long::valueOf).toList();

  private static final List<String> OTHERS =
      List.of(PATH, "this.tenant = $auth.tenant AND " + PATH, "this.tenant <> 'acme'");

  private static final List<String> FILTERS =
      List.of(
          "l.ref = $ref",
          "l.ref = $ref",
          "l.ref IN $refs",
          "l.ref = 100 / $low",
          "l.tenant = $auth.tenant",
          "l.due = $low",
          "l.kind = 1",
          "l.kind = 1",
          "l.due >= $low AND l.due < $low + 9",
          "l.due > $low",
          "100 / l.due > 2",
          "l.public");

  private static final List<String> ENDS =
      List.of(
          "", "", "LIMIT 2", "ORDER BY l.due, l.id LIMIT 3", "ORDER BY l.due DESC, l.id LIMIT 1");

  private static final Map<String, Object> CLAIMS =
      Map.of(
          "auth.sub",
          "ann",
          "auth.tenant",
          "bolt",
          "auth.tenants",
          List.of("bolt", 7L),
          "auth.admin",
          false);

  private static final int LOADS = 300;

  static LongStream seeds() {
    return Seeds.of(6);
  }

  /**
   * Two graphs differ only in the values of the hidden loads. A statement gives the oracle's rows
   * in both, and leaves the same number of steps.
   */
  @ParameterizedTest
  @MethodSource("seeds")
  void rowsAreRightAndStepsAreTheSameWhateverIsHidden(long seed) {
    var random = new Random(seed);
    try (World one = new World(seed, 1);
        World other = new World(seed, 2)) {
      for (int round = 0; round < 40; round++) {
        Member query = draw(random);
        MemberResult expected = NaiveEvaluator.evaluate(query, one.model.newest());
        Object wanted =
            expected instanceof Rows rows ? rows.rows() : ((Failure) expected).message();
        assertThat(one.rowsOf(query)).as("%s", query).isEqualTo(wanted);
        assertThat(other.rowsOf(query)).as("%s", query).isEqualTo(wanted);
        if (expected instanceof Rows && !Scale.IS_SHRUNK) {
          List<Long> room = one.roomAfter(query);
          assertThat(room).allMatch(count -> count < 4095, "is within the range that was tried");
          assertThat(other.roomAfter(query)).as("%s", query).isEqualTo(room);
        }
      }
    }
  }

  private static Member draw(Random random) {
    Map<String, Object> params = new HashMap<>(CLAIMS);
    params.put("ref", random.nextLong(2 * LOADS));
    params.put(
        "refs", random.nextInt(8) == 0 ? 5L : random.longs(9, 0, 2 * LOADS).boxed().toList());
    params.put("low", random.nextLong(8) * 9);
    if (random.nextInt(6) == 0) {
      params.put(any(random, List.of("auth.tenants", "auth.tenant")), 7L);
    }
    String filter =
        any(random, FILTERS) + (random.nextBoolean() ? "" : " AND " + any(random, FILTERS));
    String text = "MATCH (l:Load) WHERE %s RETURN l.id %s".formatted(filter, any(random, ENDS));
    String policy = any(random, random.nextInt(4) == 0 ? OTHERS : KEYED);
    return under(policy, any(random, SECRETS), text, params);
  }

  @Test
  void aLoadIsFoundByItsReferenceInALargeTenant() {
    assumeFalse(Scale.IS_SHRUNK, "shrunk hashes make every lookup go through the label");
    try (var store = new Statements()) {
      store.run(
          "CREATE (:User {id: 'ann'})-[:MEMBER_OF]->(:Team {id: 'bolt'}), (:Depot {code: 'hull'})");
      for (int batch = 0; batch < 30; batch++) {
        store.run(
            """
            MATCH (t:Team) UNWIND range(%d, %d) AS i
            CREATE (:Load {id: i, ref: i, due: i, tenant: 'bolt', owner: 'ann', readers: ['ann']})-[:OF]->(t)
            """
                .formatted(2000 * batch, 2000 * batch + 1999));
      }
      for (String policy : KEYED) {
        findsByReference(store, policy);
        assertThat(run(store, policy, "MATCH (l:Load) WHERE l.due > 59997 RETURN l.id"))
            .containsExactly(59_998L, 59_999L);
        assertThat(run(store, policy, "MATCH (l:Load) RETURN l.id ORDER BY l.due DESC LIMIT 1"))
            .containsExactly(59_999L);
      }
      findsByReference(store, "true");

      store.run("MATCH (l:Load {id: 9}) SET l:Secret");
      for (String policy : List.of(KEYED.getFirst(), KEYED.get(3), KEYED.getLast(), "true")) {
        findsByReference(store, policy);
        assertThat(run(store, policy, "MATCH (l:Load {ref: 9}) RETURN l.id")).isEmpty();
      }
      seesItsOwnChanges(store);
      seesPendingChanges(store);

      Commit byPath = commitOf(under(PATH, "MATCH (l:Load {ref: 5}) RETURN l.id", CLAIMS));
      assertThat(((Failure) store.commit(byPath)).code()).isEqualTo(ErrorCode.TOO_EXPENSIVE);
      makeReferencesUnique(store);
      OTHERS.forEach(policy -> findsByReference(store, policy));
      findsByReference(store, KEYED.getFirst());
      assertThat(run(store, KEYED.getFirst(), "MATCH (l:Load {ref: 9}) RETURN l.id")).isEmpty();
    }
  }

  /**
   * A later statement of a commit finds a load in the groups that an earlier one has left it in.
   */
  private static void seesItsOwnChanges(Statements store) {
    Member find =
        under("$auth.sub IN this.readers", "MATCH (l:Load {ref: 20}) RETURN l.id", CLAIMS);
    for (String change :
        List.of(
            "SET l.readers = ['bob']",
            "SET l.readers = ['bob', 'ann']",
            "SET l:Secret",
            "REMOVE l:Secret",
            "SET l.readers = range(0, 300)",
            "SET l.readers = range(0, 300) + 'ann'")) {
      var first = new Change.Cypher(new Member("MATCH (l:Load {id: 20}) " + change, Map.of()));
      var both = new Commit(List.of(), List.of(first, new Change.Cypher(find)));
      int expected = change.contains("ann") || change.startsWith("REMOVE") ? 1 : 0;
      assertThat(((Committed) store.commit(both)).results().getLast().rows())
          .as(change)
          .hasSize(expected);
      assertThat(Statements.column(store.commit(commitOf(find)))).as(change).hasSize(expected);
    }
  }

  /** A statement is decided again if a commit just before it has shown or hidden its load. */
  private static void seesPendingChanges(Statements store) {
    String text = "MATCH (l:Load {ref: 21}) SET l.held = true RETURN l.id";
    Commit find = commitOf(under("$auth.sub IN this.readers", text, CLAIMS));
    List<Object> crowd = new ArrayList<>(CROWD);
    crowd.add("ann");
    Update hide = Update.setting(Map.of("readers", List.of("bob")));
    List<Update> hidingAndShowing =
        List.of(
            hide,
            Update.setting(Map.of("readers", crowd)),
            hide,
            Update.setting(Map.of("readers", List.of("cleo", "ann"))),
            Update.NONE.addingLabels(List.of("Secret")),
            new Update(Map.of(), Map.of(), false, false, Map.of("Secret", false)));
    // The leader starts to follow an index when it first has to check a walk of it.
    for (int i = 0; i < 2 * hidingAndShowing.size(); i++) {
      Update update = hidingAndShowing.get(i % hidingAndShowing.size());
      store.leader.submit(Commit.of(new Change.Put(new VertexId("Load", 21L), update)));
      List<Outcome> answer = store.leader.submit(find);
      store.leader.finish();
      assertThat(Statements.column(answer.getFirst())).as("%s", update).hasSize(i % 2);
    }
  }

  private static void findsByReference(Statements store, String policy) {
    for (String find :
        List.of(
            "MATCH (l:Load {ref: 1234})",
            "MATCH (l:Load {ref: 1234, tenant: $auth.tenant})",
            "MATCH (l:Load) WHERE l.ref IN [1234, -1]",
            "UNWIND range(-500, 0) + 1234 AS ref WITH ref WHERE ref <> 0 MATCH (l:Load {ref: ref})",
            "MATCH (:Team)<-[:OF]-(l:Load {ref: 1234})",
            "MATCH (:User {id: $auth.sub})-[:MEMBER_OF]->(:Team)<-[:OF]-(l:Load {ref: 1234})",
            "MERGE (l:Load {ref: 1234, tenant: $auth.tenant})")) {
      assertThat(run(store, policy, find + " SET l.held = true RETURN l.id"))
          .as("%s under %s", find, policy)
          .containsExactly(1234L);
    }
    var guard = new Guard.Some(under(policy, "MATCH (l:Load {ref: 1234}) RETURN l", CLAIMS));
    assertThat(store.commit(new Commit(List.of(guard), List.of()))).isInstanceOf(Committed.class);
  }

  private static List<Object> run(Statements store, String policy, String statement) {
    Outcome outcome = store.commit(commitOf(under(policy, statement, CLAIMS)));
    assertThat(outcome).as("%s under %s", statement, policy).isInstanceOf(Committed.class);
    return Statements.column(outcome);
  }

  private static void makeReferencesUnique(Statements store) {
    var unique = new Constraint(false, "Load", new Constraint.Unique(List.of("ref"), false));
    long since = send(store, new ConstraintCommand.Try(unique));
    send(store, new ConstraintCommand.Add("ref", unique, false, since, ""));
  }

  private static long send(Statements store, ConstraintCommand command) {
    List<Outcome> answer = store.leader.submit(command.asCommit(Commit.of()), 0);
    store.leader.finish();
    return ((Committed) answer.getFirst()).revision();
  }

  private static Member under(String policy, String text, Map<String, Object> params) {
    return under(policy, SECRETS.getFirst(), text, params);
  }

  private static Member under(
      String policy, String ofSecrets, String text, Map<String, Object> params) {
    Map<String, String> labels =
        Map.of("Load", policy, "Secret", ofSecrets, "Team", "true", "User", "true");
    return new Policies(labels, Map.of("OF", "true"))
        .applyTo(new Member(text, params), Policies.Use.NAMED);
  }

  private static Commit commitOf(Member statement) {
    return Commit.of(new Change.Cypher(statement));
  }

  private static <T> T any(Random random, List<T> some) {
    return some.get(random.nextInt(some.size()));
  }

  /**
   * With an odd seed, references are unique. With every third, a further label hides some loads.
   */
  private static final class World implements AutoCloseable {
    final NaiveStore model = new NaiveStore();
    private final Statements store = new Statements();

    World(long seed, int variant) {
      var common = new Random(seed);
      var hidden = new Random(3 * seed + variant);
      var user = new VertexId("User", "ann");
      List<Object> tenants = List.of("bolt", 7L, "acme");
      List<Change> changes = new ArrayList<>(List.of(new Change.Put(user, Update.NONE)));
      for (Object tenant : tenants) {
        var team = new VertexId("Team", tenant);
        changes.add(new Change.Put(team, Update.NONE));
        if (!tenant.equals("acme")) {
          changes.add(new Change.Link(new EdgeId(user, "MEMBER_OF", team), Update.NONE));
        }
      }
      for (long id = 0; id < LOADS; id++) {
        Object tenant = any(common, tenants);
        boolean isSecret = seed % 3 == 0 && common.nextInt(3) == 0;
        boolean isOwn = !tenant.equals("acme") && common.nextBoolean();
        Random random = (isSecret && !isOwn) || tenant.equals("acme") ? hidden : common;
        Map<String, Object> values = new HashMap<>();
        values.put("tenant", tenant);
        values.put("owner", isOwn ? "ann" : "bob");
        List<Object> readers = new ArrayList<>(common.nextInt(20) == 0 ? CROWD : List.of("bob"));
        if (!tenant.equals("acme")) {
          readers.addAll(any(common, List.of(List.of(), List.of("ann"), List.of("ann", 7.0))));
        }
        values.put("readers", readers);
        values.put("public", !tenant.equals("acme") && common.nextBoolean());
        values.put("deleted", common.nextInt(9) == 0 ? 1L : null);
        values.put("ref", seed % 2 == 0 ? random.nextLong(2 * LOADS) : 2 * id + random.nextLong(2));
        values.put("kind", random.nextLong(3));
        values.put("due", random.nextInt(20) == 0 ? null : random.nextLong(80));
        var load = new VertexId("Load", id);
        Update update = Update.setting(values);
        changes.add(
            new Change.Put(load, isSecret ? update.addingLabels(List.of("Secret")) : update));
        changes.add(
            new Change.Link(new EdgeId(load, "OF", new VertexId("Team", tenant)), Update.NONE));
      }
      var commit = new Commit(List.of(), changes);
      model.apply(0, commit);
      assertThat(store.commit(commit)).isInstanceOf(Committed.class);
      if (seed % 2 != 0) {
        makeReferencesUnique(store);
      }
    }

    Object rowsOf(Member query) {
      Outcome outcome = store.commit(commitOf(query));
      return outcome instanceof Committed done
          ? done.results().getFirst().rows()
          : ((Failure) outcome).message();
    }

    /**
     * How many long texts a commit can still go through after a query, and how many numbers then.
     */
    List<Long> roomAfter(Member query) {
      long texts = greatest(count -> fits(query, count, 0));
      return List.of(texts, greatest(count -> fits(query, texts, count)));
    }

    private static long greatest(LongPredicate holds) {
      long found = 0;
      for (long step = 1 << 11; step > 0; step /= 2) {
        found += holds.test(found + step) ? step : 0;
      }
      return found;
    }

    private boolean fits(Member query, long texts, long numbers) {
      var filler =
          new Member(
              "RETURN size([i IN range(1, $texts) | $text = '']) + size(range(1, $numbers))",
              Map.of("text", "x".repeat(3000), "texts", texts, "numbers", numbers));
      List<Change> both = List.of(new Change.Cypher(query), new Change.Cypher(filler));
      return store.commit(new Commit(List.of(), both)) instanceof Committed;
    }

    @Override
    public void close() {
      store.close();
    }
  }
}
