package dev.abreast.view;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.abreast.cypher.Policies;
import dev.abreast.graph.Graph;
import dev.abreast.graph.IndexDefinition;
import dev.abreast.graph.memory.Scale;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.Member;
import dev.abreast.model.MemberResult;
import dev.abreast.model.Point;
import dev.abreast.model.Rows;
import dev.abreast.model.TextRanks;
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
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random lists of one tenant's loads, with their prefixed indexes built, while loads change and
 * move between tenants. Two graphs differ only in the values of the hidden loads. Both must give
 * the oracle's rows, and under a policy their reads must take the same work.
 */
final class GroupIndexesTest {
  private static final int LOADS = 600;
  private static final List<Object> TENANTS = List.of("bolt", "bolt", 7L, 7.0, "acme", "acme");
  private static final List<String> KEYS =
      List.of(
          "= $auth.tenant",
          "IN $auth.tenants",
          "IN [(:User {id: $auth.tenant})-[:MEMBER_OF]->(t:Team) | t.id]");

  /** Each hides the loads of acme, and takes several groups or none of a single key. */
  private static final List<String> ALTERNATIVES =
      List.of(
          "this.owner = $auth.sub OR this.public",
          "this.tenant = $auth.tenant AND (this.owner = $auth.sub OR this.public = true)",
          "$auth.admin OR this.tenant = $auth.tenant",
          "this.tenant IN $auth.tenants AND this.deleted IS NULL",
          "this.tenant " + KEYS.getLast() + " AND (this.owner = $auth.sub OR this.public)",
          "$auth.sub IN this.readers",
          "any(each IN $auth.names WHERE each IN this.readers)",
          "this.owner = $auth.sub OR $auth.sub IN this.readers");

  private static final Map<String, Object> USER =
      Map.of("auth.sub", "ann", "auth.admin", false, "auth.names", List.of("ann", "cleo"));
  private static final List<String> SECRETS =
      List.of("$auth.admin", "this.owner = 'cleo'", "this.owner STARTS WITH 'cl'");
  private static final List<String> CROWD =
      IntStream.range(0, 300).mapToObj(n -> "reader" + n).toList();
  private static final List<String> WORDS = List.of("steel", "stone", "fish", "figs", "a1", "a12");
  private static final String TOO_MANY_WORDS =
      IntStream.range(0, 300).mapToObj(n -> "w" + n).collect(Collectors.joining(" ")) + " fish";

  static LongStream seeds() {
    return Seeds.of(8);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void listsAreRightAndTheirWorkIsTheSameWhateverIsHidden(long seed) {
    check(seed, false);
  }

  /** With every other seed, a further label hides some loads too. */
  @ParameterizedTest
  @MethodSource("seeds")
  void soAreThoseUnderAlternatives(long seed) {
    check(seed, true);
  }

  private static void check(long seed, boolean hasAlternatives) {
    var random = new Random(seed);
    boolean hasSecrets = hasAlternatives && seed % 2 == 0;
    try (World one = new World(seed, 1, hasSecrets);
        World other = new World(seed, 2, hasSecrets)) {
      List<Case> cases =
          IntStream.range(0, 25)
              .mapToObj(_ -> Case.draw(random, hasAlternatives, hasSecrets))
              .toList();
      List<Watched> views = cases.stream().map(each -> one.watch(each.asked)).toList();
      // A plan passes hints from one view to the next, so both worlds run the same ones.
      List<Watched> twins = cases.stream().map(each -> other.watch(each.asked)).toList();
      assertThat(views.stream().flatMap(each -> each.view.indexes().stream()))
          .anyMatch(IndexDefinition::isOfGroups)
          .anyMatch(index -> hasAlternatives ? index.fields().size() > 2 : index.isOfTuples());
      for (int step = 0; step < 12; step++) {
        for (int i = 0; i < cases.size(); i++) {
          Case each = cases.get(i);
          MemberResult expected = NaiveEvaluator.evaluate(each.plain, one.naive.newest());
          Supplier<String> text = () -> each + "\n" + one.explain(each.asked);
          assertThat(views.get(i).catchUp().toMemberResult()).as(text).isEqualTo(expected);
          assertThat(twins.get(i).catchUp().toMemberResult()).as(text).isEqualTo(expected);
          List<Object> read = one.read(each.asked);
          List<Object> twin = other.read(each.asked);
          assertThat(read.getFirst()).as(text).isEqualTo(expected);
          if (!each.asked.equals(each.plain) && !Scale.IS_SHRUNK) {
            assertThat(twin).as(text).isEqualTo(read);
          }
        }
        one.change(40);
        other.change(40);
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      textBlock =
          """
          this.tenant IN $auth.tenant
          this.tenant = toLower($auth.tenants)
          this.tenant IN [(u:User) | 1 / (size(labels(u)) - 1)]
          """)
  void aKeyThatFailsShowsNothing(String policy) {
    try (World world = new World(1, 1, false)) {
      var claims = Map.<String, Object>of("auth.tenant", "bolt", "auth.tenants", List.of("bolt"));
      for (String rest :
          List.of("RETURN l.id", "WHERE l.due > 5 RETURN l.id ORDER BY l.due LIMIT 3")) {
        Member query = under(policy, new Member("MATCH (l:Load) " + rest, claims));
        assertThat(((Rows) world.watch(query).catchUp().toMemberResult()).rows()).isEmpty();
        assertThat(((Rows) world.read(query).getFirst()).rows()).isEmpty();
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '"',
      textBlock =
          """
          l.code = 'C4242' RETURN l.id
          l.code IN ['C4242', 'C17'] RETURN l.id
          toLower(l.code) = 'c4242' RETURN l.id
          toLower(l.code) STARTS WITH 'c424' RETURN l.id
          search(l.code, 'c424') RETURN l.id
          'C4242' IN l.codes RETURN l.id
          l.at >= 4242 AND l.at < 4260 RETURN l.id
          point.distance(l.site, point({x: 40, y: 40})) < 2 RETURN l.id
          l.at > 0 RETURN l.id ORDER BY l.at DESC LIMIT 10
          l.tenant = $auth.tenant RETURN l.id ORDER BY l.code LIMIT 10
          search(l.code, 'c') RETURN l.id ORDER BY l.at LIMIT 10
          """)
  void aLargeTenantIsNotGoneThrough(String rest) {
    assumeFalse(Scale.IS_SHRUNK, "shrunk hashes make every lookup go through the label");
    try (World world = new World(1, 1, false, Tuning.DEFAULT)) {
      world.addLoadsOfBolt(5_000);
      Map<String, Object> claims = new HashMap<>(USER);
      claims.putAll(Map.of("auth.tenant", "bolt", "auth.tenants", List.of("bolt", 7L)));
      var query = new Member("MATCH (l:Load) WHERE " + rest, claims);
      List<String> policies = new ArrayList<>(ALTERNATIVES);
      KEYS.forEach(key -> policies.add("this.tenant " + key));
      MemberResult expected = NaiveEvaluator.evaluate(query, world.naive.newest());
      policies.forEach(policy -> readsFew(world, under(policy, query), expected));
      Update secret = Update.NONE.addingLabels(List.of("Secret"));
      world.write(List.of(new Change.Put(new VertexId("Load", LOADS + 3000L), secret)));
      readsFew(world, under("this.tenant = $auth.tenant", SECRETS.getFirst(), query), expected);
    }
  }

  private static void readsFew(World world, Member query, MemberResult expected) {
    List<Object> read = world.read(query);
    assertThat(read.getFirst()).isEqualTo(expected);
    assertThat((Long) read.getLast()).as(() -> world.explain(query)).isLessThan(2000);
  }

  private static Member under(String policy, Member query) {
    var policies = new Policies(Map.of("Load", policy), Map.of());
    return policies.whereMixed(Set.of()).applyTo(query, Policies.Use.NAMED);
  }

  private static Member under(String policy, String ofSecrets, Member query) {
    var policies = new Policies(Map.of("Load", policy, "Secret", ofSecrets), Map.of());
    return policies.whereMixed(Set.of("Load", "Secret")).applyTo(query, Policies.Use.NAMED);
  }

  /** A query as a console asks it, and the same with its policy written out. */
  private record Case(Member asked, Member plain) {
    static Case draw(Random random, boolean hasAlternatives, boolean hasSecrets) {
      Map<String, Object> params = new HashMap<>(USER);
      params.put("auth.tenant", pick(random, "bolt", "bolt", 7L));
      params.put("auth.tenants", pick(random, List.of("bolt", 7L), List.of(7.0, 7L, "none")));
      params.put("refs", pick(random, List.of(ref(random), ref(random), 5L, 5.0), List.of(), 5L));
      params.put("word", pick(random, "fish", "stone", 5L));
      List.of("a", "b").forEach(name -> params.put(name, value(random)));
      params.put("low", (long) random.nextInt(60));
      params.put("high", (long) random.nextInt(100));
      params.put("ref", ref(random));
      params.put("typed", pick(random, "st", "fish", "fi a1", "", 5L, "a12 stone", "w299"));
      List<String> tests = new ArrayList<>(List.of("true"));
      for (int i = random.nextInt(3); i > 0; i--) {
        tests.add(
            pick(
                random,
                "l.due = $a",
                "l.due >= $low AND l.due < $high",
                "l.due > $a",
                "l.ref = $ref",
                "l.ref STARTS WITH $ref",
                "l.ref < $ref",
                "l.ref = $b",
                "l.ref IN $refs",
                "(l.ref = $ref OR l.ref = $b)",
                "l.tenant = $auth.tenant",
                "$auth.tenant = l.tenant",
                "l.tenant IN ['acme', 7]",
                "toLower(l.name) = toLower($ref)",
                "toLower(l.ref) = toLower($ref)",
                "toUpper(l.name) IN $refs",
                "toUpper(l.name) STARTS WITH $ref",
                "$word IN l.tags",
                "l.due = u.due",
                "l.due > u.due",
                "toLower(l.name) = u.name",
                "point.distance(l.place, point({x: $low, y: $high})) < 20",
                "point.withinBBox(point({x: l.x, y: l.due}), point({x: 0, y: 9}), point({x: $high, y: $low}))",
                "l.due IS NULL",
                "l.owner = 'ann'",
                "l.due < timestamp() / 100",
                "100 / l.due > 2",
                "l.due = 100 / ($low % 2)",
                "[l.due, l.id] > [$low, 100]",
                "search(l.goods, $typed)",
                "search(l.goods, $typed)"));
      }
      String key = KEYS.get(random.nextInt(4) % KEYS.size());
      String order = pick(random, "l.due", "l.due DESC", "l.ref", "l.ref DESC", "l.id DESC");
      String tail =
          String.join(" AND ", tests)
              + " RETURN l.id, l.due ORDER BY "
              + order
              + ", l.id"
              + pick(random, " LIMIT 3", " SKIP 2 LIMIT 10", "");
      boolean joins = tail.contains("u.");
      String start = (joins ? "MATCH (u:User) WITH u " : "") + "MATCH (l:Load) WHERE ";
      String match = start + "l.tenant " + key;
      Member plain = new Member(match + " AND " + tail, params);
      Member bare = new Member(start + tail, params);
      if (hasAlternatives) {
        String policy = ALTERNATIVES.get(random.nextInt(ALTERNATIVES.size()));
        String ofSecrets = SECRETS.get(random.nextInt(SECRETS.size()));
        String visible =
            "(%s) AND (NOT l:Secret OR %s)".formatted(policy, ofSecrets).replace("this", "l");
        return new Case(
            hasSecrets ? under(policy, ofSecrets, bare) : under(policy, bare),
            new Member(start + visible + " WITH * WHERE " + tail, params));
      }
      if (random.nextInt(4) == 0) {
        var unconfined = new Member(plain.query().replace("$auth.", "$"), withoutPrefix(params));
        return new Case(unconfined, unconfined);
      }
      Member asked = random.nextInt(4) == 0 && !key.contains("Team") ? plain : bare;
      return new Case(
          under("this.tenant " + key, asked), new Member(match + " WITH * WHERE " + tail, params));
    }

    private static Map<String, Object> withoutPrefix(Map<String, Object> params) {
      Map<String, Object> plain = new HashMap<>();
      params.forEach((name, value) -> plain.put(name.replace("auth.", ""), value));
      return plain;
    }
  }

  @SafeVarargs
  private static <T> T pick(Random random, T... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private static Object value(Random random) {
    long number = 1 + random.nextLong(100);
    return random.nextInt(8) > 0
        ? number
        : pick(random, (double) number, number + 0.5, true, "x", List.of(1L), List.of(1.0));
  }

  private static String ref(Random random) {
    return pick(random, "", "L", "L".repeat(TextRanks.MOST_CHARS)) + random.nextInt(40);
  }

  private static final class World implements AutoCloseable {
    final Graph graph = new Graph();
    final NaiveStore naive = new NaiveStore();
    private final Planner planner;
    private final boolean hasSecrets;

    /** Whether some lists of readers are too long for an index, so that every view reads them. */
    private final boolean hasCrowds;

    private final Random common;
    private final Random hidden;

    /** The ids of the loads whose values differ between the worlds. */
    private final Set<Object> secret = new HashSet<>();

    private long now = 1000;

    World(long seed, int variant, boolean hasSecrets) {
      this(seed, variant, hasSecrets, Tuning.small(seed));
    }

    World(long seed, int variant, boolean hasSecrets, Tuning tuning) {
      this.hasSecrets = hasSecrets;
      hasCrowds = !tuning.equals(Tuning.DEFAULT);
      common = new Random(seed);
      hidden = new Random(3 * seed + variant);
      planner = new Planner(ViewLimits.DEFAULT, tuning, new Interest());
      write(LongStream.range(0, LOADS).mapToObj(this::load).toList());
      for (String label : List.of("User", "Team")) {
        write(
            List.of(
                new Change.Put(new VertexId(label, "bolt"), Update.NONE),
                new Change.Put(new VertexId(label, 7L), Update.NONE)));
      }
      write(List.of(membership(), membership()));
    }

    void addLoadsOfBolt(int count) {
      var member =
          new EdgeId(new VertexId("User", "bolt"), "MEMBER_OF", new VertexId("Team", "bolt"));
      List<Change> changes = new ArrayList<>(List.of(new Change.Link(member, Update.NONE)));
      for (long at = 0; at < count; at++) {
        Map<String, Object> values =
            new HashMap<>(
                Map.of("tenant", "bolt", "at", at, "code", "C" + at, "codes", List.of("C" + at)));
        values.put("site", Point.cartesian((double) (at % 70), Math.floor(at / 70.0)));
        values.putAll(Map.of("owner", "ann", "public", at % 2 == 0, "readers", List.of("ann")));
        changes.add(new Change.Put(new VertexId("Load", LOADS + at), Update.setting(values)));
      }
      write(changes);
    }

    Watched watch(Member query) {
      var watched = new Watched(planner, planner.key(query), graph);
      watched.buildIndexes();
      return watched;
    }

    List<Object> read(Member query) {
      View view = planner.read(planner.key(query), graph.pinNewest());
      Watched.buildIndexes(view, graph);
      view.begin(null, graph.pinNewest(), now, Map.of());
      while (!view.proceed(1000)) {}
      return List.of(view.result().toMemberResult(), view.work());
    }

    String explain(Member query) {
      return planner.explain(planner.key(query), graph.pinNewest());
    }

    void change(int count) {
      List<Change> changes = new ArrayList<>();
      for (int i = 0; i < count; i++) {
        long id = common.nextInt(LOADS);
        var vertex = new VertexId("Load", id);
        changes.add(
            switch (common.nextInt(8)) {
              case 0 -> new Change.Delete(vertex);
              case 1 -> new Change.Put(vertex, Update.setting(Map.of("tenant", "acme")));
              case 3 -> share(vertex);
              case 2 -> handOver(vertex);
              default -> load(id);
            });
      }
      changes.add(membership());
      var user = new VertexId("User", GroupIndexesTest.<Object>pick(common, "bolt", 7L));
      String name = ref(common).toLowerCase(Locale.ROOT);
      changes.add(new Change.Put(user, Update.setting(Map.of("due", value(common), "name", name))));
      write(changes);
    }

    /** Moves a load between two visible tenants, and changes nothing else. */
    private Change handOver(VertexId load) {
      Object tenant = GroupIndexesTest.<Object>pick(common, "bolt", 7L);
      return new Change.Put(
          load,
          secret.contains(load.id()) ? Update.NONE : Update.setting(Map.of("tenant", tenant)));
    }

    /** Changes who may see a load, and nothing else. */
    private Change share(VertexId load) {
      Map<String, Object> access = access(false);
      String name = pick(common, "owner", "public", "readers");
      return new Change.Put(
          load,
          secret.contains(load.id())
              ? Update.NONE
              : Update.setting(Map.of(name, access.get(name))));
    }

    private Map<String, Object> access(boolean isHidden) {
      boolean isCrowd = hasCrowds && common.nextInt(60) == 0;
      List<String> readers = new ArrayList<>(isCrowd ? CROWD : List.of("bob"));
      if (isHidden) {
        return Map.of("owner", "bob", "public", false, "readers", readers);
      }
      readers.addAll(pick(common, List.of(), List.of("ann"), List.of("cleo", "ann")));
      String owner = pick(common, "ann", "ann", "bob", "cleo");
      return Map.of("owner", owner, "public", common.nextBoolean(), "readers", readers);
    }

    private Change membership() {
      var user = new VertexId("User", GroupIndexesTest.<Object>pick(common, "bolt", 7L));
      var team = new VertexId("Team", GroupIndexesTest.<Object>pick(common, "bolt", 7L));
      return common.nextInt(3) > 0
          ? new Change.Link(new EdgeId(user, "MEMBER_OF", team), Update.NONE)
          : new Change.Unlink(new EdgePattern(user, "MEMBER_OF", team, null));
    }

    private Change load(long id) {
      Object tenant = TENANTS.get(common.nextInt(TENANTS.size()));
      boolean isSecret = hasSecrets && common.nextInt(4) == 0;
      boolean isHidden = tenant.equals("acme") || (isSecret && common.nextBoolean());
      Random random = isHidden ? hidden : common;
      var _ = isHidden ? secret.add(id) : secret.remove(id);
      Map<String, Object> values = new HashMap<>(access(tenant.equals("acme")));
      if (isHidden) {
        values.replace("owner", "cleo", "bob");
      }
      values.put("deleted", common.nextInt(9) == 0 ? 0L : null);
      values.put("tenant", tenant);
      values.put("due", random.nextInt(20) == 0 ? null : value(random));
      values.put("ref", random.nextInt(10) == 0 ? value(random) : ref(random));
      String words = WORDS.get(random.nextInt(6)) + " " + WORDS.get(random.nextInt(6));
      values.put("goods", random.nextInt(40) == 0 ? pick(random, TOO_MANY_WORDS, 5L) : words);
      values.put("x", random.nextInt(20) == 0 ? null : random.nextLong(100));
      Point place = Point.cartesian(random.nextInt(100), random.nextInt(100));
      values.put("place", random.nextInt(1000) == 0 ? "nowhere" : place);
      values.put("name", random.nextInt(20) == 0 ? null : ref(random));
      values.put("tags", random.nextInt(300) == 0 ? 5L : List.of(words.split(" ", -1)));
      Map<String, Boolean> labels = hasSecrets ? Map.of("Secret", isSecret) : Map.of();
      return new Change.Put(
          new VertexId("Load", id), new Update(values, Map.of(), false, false, labels));
    }

    private void write(List<Change> changes) {
      now += 500;
      var commit = new Commit(List.of(), changes);
      assertThat(graph.apply(now, commit)).isInstanceOf(Committed.class);
      naive.apply(now, commit);
    }

    @Override
    public void close() {
      graph.close();
    }
  }
}
