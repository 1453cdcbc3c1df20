package dev.abreast.view;

import static dev.abreast.view.TenantWorld.link;
import static dev.abreast.view.TenantWorld.put;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.cypher.Cypher;
import dev.abreast.cypher.Policies;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Forms;
import dev.abreast.graph.CommitCodec;
import dev.abreast.graph.Graph;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Definition;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.Member;
import dev.abreast.model.MemberResult;
import dev.abreast.model.Rows;
import dev.abreast.model.VertexId;
import dev.abreast.oracle.NaiveEvaluator;
import dev.abreast.oracle.NaiveStore;
import dev.abreast.oracle.Seeds;
import dev.abreast.view.operator.Tuning;
import dev.abreast.view.terms.ViewKey;
import dev.abreast.view.terms.ViewLimits;
import dev.abreast.view.watch.Interest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The usual models of permission on a graph whose edges have known ends, where views drop the tests
 * that a query implies and share parts by key. The oracle runs each query under the policies for
 * any graph. {@code -Dseeds=N} runs more seeds.
 */
final class PermissionModelsTest {
  private static final String ME = "(:User {id: $auth.sub})";
  private static final String GRANT = "<-[:CAN]-(:Team)<-[:MEMBER]-" + ME;
  private static final String TENANT = "this.tenant = $auth.tenant";
  private static final String OWNER_OR_OPEN = "this.open = true OR this.owner = $auth.sub";
  private static final String IN_FOLDER = "(this)-[:IN]->(:Folder)" + GRANT;
  private static final String IN_KEYS = "this.team IN $auth.teams";
  private static final String IN_STORED_KEYS =
      "this.team IN [" + ME + "-[:MEMBER]->(t:Team) | t.id]";

  private static final List<String> LABELS = List.of("User", "Team", "Folder", "Doc");

  private static final Map<String, List<String>> MODELS =
      Map.of(
          "User",
          List.of(
              "true",
              TENANT,
              "this.id = $auth.sub OR (this)-[:MEMBER]->(:Team)<-[:MEMBER]-" + ME,
              "$auth.sub = this.id OR (this)-[:BOSS*1..2]->" + ME,
              "(this)-[:BOSS*0..3]->" + ME),
          "Team",
          List.of("true", TENANT, "(this)<-[:MEMBER]-" + ME, "this.id IN $auth.teams"),
          "Folder",
          List.of(
              "true",
              "true",
              TENANT,
              "(this)" + GRANT,
              "(this)-[:CHILD*0..2]->(:Folder)" + GRANT,
              "this.open = true OR (this)-[:CHILD*0..1]->()" + GRANT),
          "Doc",
          List.of(
              TENANT,
              OWNER_OR_OPEN,
              TENANT + " AND (" + OWNER_OR_OPEN + ")",
              "(this)<-[:OWNS]-" + ME + " OR this.team = 1",
              "(this.owner = $auth.sub AND this.tenant = $auth.tenant) OR " + IN_FOLDER,
              IN_KEYS,
              IN_STORED_KEYS,
              IN_FOLDER,
              "(this)-[:IN]->(:Folder {tenant: $auth.tenant})",
              "(this)-[:IN|CHILD*1..2]->(:Folder)" + GRANT));

  private static final List<String> PATTERNS =
      List.of(
          "(d:Doc)",
          "(d:Doc)",
          "(d:Doc {team: $key})",
          "(d:Doc {owner: $auth.sub})",
          "(d:Doc {open: true})",
          "(:User {id: $key})-[:OWNS]->(d)-[:IN]->(f:Folder)",
          "(d:Doc {owner: $auth.sub, tenant: $auth.tenant})",
          "(d:Doc {tenant: $auth.tenant})-[:IN]->(f)",
          "(:Folder {id: $key})<-[:IN]-(d:Doc)",
          "(:Folder {id: $key})<-[:IN]-(d)<-[:OWNS]-(u)",
          "(:Folder {id: 1})<-[:IN]-(d)",
          "(:Folder {id: $key})<-[:CHILD]-(d)",
          "(:Folder {id: $key})<-[:CHILD*0..2]-()<-[:IN]-(d)",
          "(:Folder {id: $key})<-[:CHILD*]-(d)",
          "(:Team {id: $key})-[:CAN]->(f)<-[:IN]-(d:Doc)",
          "(:Team {id: $key})<-[:MEMBER]-(d)",
          ME + "-[:OWNS]->(d)-[:IN]->(f:Folder)",
          ME + "-[:MEMBER]->(:Team)<-[:MEMBER]-(d:User)",
          ME + "-[:MEMBER]->(t) MATCH (t)<-[:MEMBER]-(d:User)",
          ME + "-[:MEMBER]->()-[:CAN]->(f) WITH DISTINCT f MATCH (f)<-[:IN]-(d)",
          ME + "-[:MEMBER]->()-[:CAN]->()<-[:CHILD*0..2]-(d)",
          ME + "-[:MEMBER]->()-[:CAN]->()<-[:CHILD*1..3]-(d:Folder)",
          ME + "<-[:BOSS*1..2]-(d)",
          ME + "<-[:BOSS*2..4]-()-[:OWNS]->(d)",
          "(d:Doc)-[:IN]->(f) WHERE (f)" + GRANT + " WITH d");

  /**
   * Each takes more work for a long list, or fails for a hidden value. The first five take an
   * argument.
   */
  private static final List<String> ENDINGS =
      List.of(
          " WHERE size(d.tags + d.tags) >= $least RETURN d.kind, count(*), sum(d.n)",
          " WHERE d.n >= $least RETURN count(*), max(size(d.tags + d.tags))",
          " WHERE d.kind = $least RETURN d.id, size(d.tags + d.tags) ORDER BY d.n, d.id LIMIT 3",
          " WHERE d.kind = $least RETURN d.id, 6 / d.n",
          " RETURN d.id, $least ORDER BY size(d.tags + d.tags) DESC, d.id LIMIT 1",
          " RETURN d.kind, count(DISTINCT d.n)",
          " RETURN d.id ORDER BY d.n DESC, d.id LIMIT 2");

  static LongStream seeds() {
    return Seeds.of(16);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void viewsAndReadsFollowEachGrantAndRevocation(long seed) {
    try (var world = new World(seed)) {
      List<Member> queries = world.queries(12);
      Map<ViewKey, Watched> views = new HashMap<>();
      for (int step = 0; step < 10; step++) {
        for (Member query : queries) {
          ViewKey key = world.key(query);
          Watched view = views.computeIfAbsent(key, _ -> world.watch(key, seed % 4 > 0));
          assertThat(
                  List.of(
                      view.catchUp(), Watched.read(world.planner, key, world.graph.pinNewest())))
              .as(() -> world.describe(query))
              .map(Result::toMemberResult)
              .containsOnly(world.expected(query));
        }
        world.change();
        if (step == 6) {
          world.write(
              List.of(
                  link("Doc", 1L, "CHILD", "Folder", 1L, Map.of()),
                  link("Doc", 2L, "IN", "Team", 1L, Map.of())));
        }
      }
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void hiddenValuesChangeNoWork(long seed) {
    assertSameWork(seed, World.drawPolicies(seed), PATTERNS);
  }

  /** Few seeds draw the policies under which these have to wait for the rest of their pattern. */
  @Test
  void aRowWaitsForWhatImpliesItsPolicy() {
    for (long seed = 0; seed < 6; seed++) {
      assertSameWork(
          seed,
          Map.of("Doc", TENANT + " AND (" + OWNER_OR_OPEN + ")"),
          List.of("(d:Doc {open: true})"));
      assertSameWork(
          seed,
          Map.of("Doc", IN_FOLDER, "Folder", "(this)" + GRANT),
          List.of("(:User {id: $key})-[:OWNS]->(d)-[:IN]->(f:Folder)"));
    }
  }

  /** An index prefixed by the tenant alone would hold the other users' private rows. */
  @Test
  void aConditionThatStandsForAnAlternativeCountsAsPartOfThePolicy() {
    try (var world = new World(0, Map.of("Doc", TENANT + " AND (" + OWNER_OR_OPEN + ")"))) {
      Member query = member("MATCH (d:Doc {open: true, kind: $least}) RETURN d.id", 0, 0);
      Member confined = world.graph.definitions().policies().applyTo(query, Policies.Use.NAMED);
      var match = (Clause.Match) Cypher.parse(confined).shape().clauses().getFirst();
      assertThat(match.conditions()).noneMatch(Expr.Or.class::isInstance);
      assertThat(match.barrier().policies()).hasSize(2).anyMatch(Forms::isFlag);
    }
  }

  private static void assertSameWork(
      long seed, Map<String, String> policies, List<String> patterns) {
    try (var one = new World(seed, policies);
        var other = new World(seed, policies)) {
      long user = seed % 4;
      one.rewriteHidden(user, Map.of("n", 1L, "kind", 0L, "tags", List.of()));
      other.rewriteHidden(
          user, Map.of("n", 0L, "kind", 1L, "tags", LongStream.range(0, 5000).boxed().toList()));
      for (String pattern : patterns) {
        for (String ending : ENDINGS.subList(0, 5)) {
          Member query = member("MATCH " + pattern + ending, user, one.random.nextInt(3));
          assertThat(other.work(query)).as(() -> one.describe(query)).isEqualTo(one.work(query));
        }
      }
    }
  }

  @Test
  void consolesShareAViewUnlessItsPlanReadsAClaimThatDiffers() {
    try (var world = new World(0, Map.of("Doc", IN_KEYS, "User", "this.id = $auth.sub"))) {
      for (String match :
          List.of(
              "(d:Doc {team: $key})",
              "(:Folder {id: $key})<-[:CHILD*1..3]-(d)",
              "(:Team {id: $key})-[:CAN]->(d)")) {
        String text = "MATCH " + match + " RETURN count(d)";
        assertThat(world.key(member(text, 0, 1))).as(text).isEqualTo(world.key(member(text, 1, 1)));
      }
      String all = "MATCH (d:Doc) RETURN count(d)";
      assertThat(world.key(member(all, 0, 1))).isNotEqualTo(world.key(member(all, 1, 1)));
    }
  }

  @Test
  void consolesShareTheRowsThatTheyMayAllSee() {
    Map<String, String> matches =
        Map.of(
            OWNER_OR_OPEN, "(d:Doc)",
            IN_KEYS, "(d:Doc)",
            IN_STORED_KEYS, "(d:Doc)",
            IN_FOLDER, "(:Folder {id: $key})<-[:IN]-(d:Doc)");
    matches.forEach((policy, match) -> {
      try (var world = new World(1, Map.of("Doc", policy))) {
        world.write(
            List.of(
                link("User", 0L, "MEMBER", "Team", 1L, Map.of()),
                link("User", 1L, "MEMBER", "Team", 1L, Map.of()),
                link("Team", 1L, "CAN", "Folder", 1L, Map.of())));
        List<List<ViewKey>> parts = new ArrayList<>();
        for (long user = 0; user < 2; user++) {
          Member query = member("MATCH " + match + " RETURN d.kind, sum(d.n)", user, 1);
          Watched view = world.watch(world.key(query), true);
          assertThat(view.catchUp().toMemberResult()).isEqualTo(world.expected(query));
          parts.add(List.copyOf(view.view.parts()));
        }
        assertThat(parts.getFirst()).as(policy).containsAnyElementsOf(parts.getLast());
      }
    });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "RETURN t",
        "UNWIND [t] AS key RETURN key",
        "RETURN coalesce(t.none, t)",
        "RETURN t AS key UNION MATCH (f:Folder {id: 1}) RETURN f.none AS key"
      })
  void aListOfVerticesShowsNoRowOfTheirIds(String ending) {
    try (var world = new World(1, Map.of("Doc", inList(ending)))) {
      world.write(
          List.of(
              link("User", 0L, "MEMBER", "Team", 1L, Map.of()),
              put("Doc", 0L, Map.of("team", 1L))));
      Watched view = world.watch(world.key(member("MATCH (d:Doc) RETURN count(*)", 0, 1)), true);
      assertThat(view.catchUp().rows()).containsExactly(List.of(0L));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UNWIND t.keys AS key RETURN key",
        "RETURN coalesce(t.key, t.id)",
        "RETURN t.id AS key UNION MATCH (f:Folder {id: 1}) RETURN f.team AS key"
      })
  void aListOfStoredValuesHasAPartForEach(String ending) {
    try (var world = new World(1, Map.of("Doc", inList(ending)))) {
      List<Change> changes = new ArrayList<>();
      changes.add(link("User", 0L, "MEMBER", "Team", 1L, Map.of()));
      changes.add(put("Team", 1L, Map.of("keys", List.of(1L, 2L))));
      LongStream.range(100, 150).forEach(id -> changes.add(put("Doc", id, Map.of("team", 1L))));
      world.write(changes);
      Member query = member("MATCH (d:Doc) RETURN d.kind, count(*)", 0, 1);
      Watched view = world.watch(world.key(query), true);
      assertThat(view.catchUp().toMemberResult()).isEqualTo(world.expected(query));
      assertThat(view.view.parts()).hasSizeBetween(1, 4);
    }
  }

  private static String inList(String ending) {
    return "this.team IN COLLECT { MATCH " + ME + "-[:MEMBER]->(t:Team) " + ending + " }";
  }

  @Test
  void aPlanFollowsAnEdgeToASmallLabelInPlaceOfSeekingItByItsPolicy() {
    try (var world = new World(0, Map.of("Team", TENANT))) {
      List<Change> changes = new ArrayList<>();
      for (long id = 10; id < 3000; id++) {
        changes.add(put("Doc", id, Map.of()));
        changes.add(link("Doc", id, "IN", "Folder", id % 3, Map.of()));
        changes.add(link("Doc", id, "FOR", "Team", id % 3, Map.of()));
      }
      world.write(changes);
      String text =
          "MATCH (:Folder {id: $key})<-[:IN]-(d:Doc)-[:FOR]->(t:Team) RETURN t.id, count(d)";
      assertThat(world.describe(member(text, 0, 1)))
          .contains("expand (d)")
          .doesNotContain("seek (t");
    }
  }

  private static Member member(String text, long user, long key) {
    return new Member(
        text,
        Map.of(
            "auth.sub",
            user,
            "auth.tenant",
            user % 2,
            "auth.teams",
            List.of(user % 3, (user + 1) % 3),
            "key",
            key,
            "least",
            1L));
  }

  private static final class World implements AutoCloseable {
    private static final Map<String, Integer> SIZES =
        Map.of("User", 5, "Team", 3, "Folder", 6, "Doc", 16);

    private static final List<List<String>> EDGES =
        List.of(
            List.of("User", "MEMBER", "Team"),
            List.of("User", "BOSS", "User"),
            List.of("Team", "CAN", "Folder"),
            List.of("Folder", "CHILD", "Folder"),
            List.of("Doc", "IN", "Folder"),
            List.of("User", "OWNS", "Doc"));

    final Graph graph = new Graph();
    final Planner planner;
    final Random random;
    private final NaiveStore naive = new NaiveStore();
    private final Policies.Use use;
    private long now;

    World(long seed) {
      this(seed, drawPolicies(seed));
    }

    World(long seed, Map<String, String> visible) {
      random = new Random(seed);
      use = seed % 5 == 4 ? Policies.Use.OWN : Policies.Use.NAMED;
      planner =
          new Planner(
              ViewLimits.DEFAULT,
              seed % 3 == 0 ? Tuning.DEFAULT : Tuning.small(seed / 3),
              new Interest());
      List<Change> changes = new ArrayList<>();
      Map<String, Definition> policies = new HashMap<>();
      for (String label : LABELS) {
        policies.put(
            label, new Definition.Policy(false, label, visible.getOrDefault(label, "true")));
        LongStream.range(0, SIZES.get(label)).forEach(id -> changes.add(drawValues(label, id)));
      }
      policies.put("FOR", new Definition.Policy(true, "FOR", "true"));
      for (List<String> edge : EDGES) {
        policies.put(edge.get(1), new Definition.Policy(true, edge.get(1), "true"));
        for (int i = 0; i < SIZES.get(edge.getFirst()) + 2; i++) {
          changes.add(drawLink(edge));
        }
      }
      write(changes);
      graph.apply(++now, List.of(CommitCodec.defining(policies, true)));
    }

    static Map<String, String> drawPolicies(long seed) {
      var random = new Random(new Random(seed).nextLong());
      Map<String, String> drawn = new HashMap<>();
      LABELS.forEach(label -> drawn.put(label, pick(MODELS.get(label), random)));
      return drawn;
    }

    private static <T> T pick(List<T> all, Random random) {
      return all.get(random.nextInt(all.size()));
    }

    private long drawId(String label) {
      return random.nextInt(SIZES.get(label));
    }

    private Change drawValues(String label, long id) {
      Map<String, Object> values = new HashMap<>();
      values.put("tenant", random.nextLong(2));
      values.put("team", drawId("Team"));
      values.put("owner", drawId("User"));
      values.put("open", random.nextInt(5) == 0 ? null : random.nextBoolean());
      values.put("kind", random.nextLong(2));
      values.put("n", random.nextLong(12));
      values.put("tags", LongStream.range(0, random.nextInt(3)).boxed().toList());
      return put(label, id, values);
    }

    private Change drawLink(List<String> edge) {
      String from = edge.getFirst();
      String to = edge.getLast();
      return link(from, drawId(from), edge.get(1), to, drawId(to), Map.of());
    }

    /** Each text is asked by two users, who may come to the same view. */
    List<Member> queries(int count) {
      List<Member> queries = new ArrayList<>();
      for (int i = 0; i < count; i++) {
        String text = "MATCH " + pick(PATTERNS, random) + pick(ENDINGS, random);
        long key = random.nextInt(3);
        queries.add(member(text, drawId("User"), key));
        queries.add(member(text, drawId("User"), key));
      }
      return queries;
    }

    void change() {
      List<Change> changes = new ArrayList<>();
      for (int i = 0; i < 2; i++) {
        List<String> edge = pick(EDGES, random);
        var from = new VertexId(edge.getFirst(), drawId(edge.getFirst()));
        changes.add(new Change.Unlink(new EdgePattern(from, edge.get(1), null, null)));
        changes.add(drawLink(pick(EDGES, random)));
        String label = pick(LABELS, random);
        changes.add(drawValues(label, drawId(label)));
        changes.add(drawValues("Doc", drawId("Doc")));
      }
      write(changes);
    }

    /** Gives all that is hidden from a user some values that no policy reads. */
    void rewriteHidden(long user, Map<String, Object> values) {
      List<Change> changes = new ArrayList<>();
      for (String label : LABELS) {
        var seen = (Rows) expected(member("MATCH (v:" + label + ") RETURN v.id", user, 0));
        LongStream.range(0, SIZES.get(label))
            .filter(id -> !seen.rows().contains(List.of(id)))
            .forEach(id -> changes.add(put(label, id, values)));
      }
      write(changes);
    }

    void write(List<Change> changes) {
      var commit = new Commit(List.of(), changes);
      assertThat(graph.apply(++now, commit)).isInstanceOf(Committed.class);
      naive.apply(now, commit);
    }

    ViewKey key(Member query) {
      return planner.key(graph.definitions().policies().applyTo(query, use));
    }

    Watched watch(ViewKey key, boolean withIndexes) {
      var view = new Watched(planner, key, graph);
      if (withIndexes) {
        view.buildIndexes();
      }
      return view;
    }

    MemberResult expected(Member query) {
      Member general = graph.definitions().policies().forAnyGraph().applyTo(query, use);
      return NaiveEvaluator.evaluate(general, naive.newest());
    }

    /** The answer, and the work of a view's first evaluation and of a read. */
    List<Object> work(Member query) {
      Watched view = watch(key(query), true);
      MemberResult answer = view.catchUp().toMemberResult();
      View read = planner.read(key(query), graph.pinNewest());
      read.begin(null, graph.pinNewest(), now, Map.of());
      while (!read.proceed(1000)) {}
      return List.of(answer, view.workWithParts(), read.work());
    }

    String describe(Member query) {
      return query
          + " under "
          + graph.definitions().policies().labels()
          + "\n"
          + planner.explain(key(query), graph.pinNewest());
    }

    @Override
    public void close() {
      graph.close();
    }
  }
}
