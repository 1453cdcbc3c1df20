package dev.abreast.view;

import static dev.abreast.view.TenantWorld.link;
import static dev.abreast.view.TenantWorld.put;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.cypher.Policies;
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
 * Rankings of a customer's tickets, which a user may see through their queues. A ticket may have no
 * queue or several. {@code -Dseeds=N} runs more seeds.
 */
final class ParentFilterTest {
  private static final String FILTERED = "edge leads to one of those";
  private static final String ME = "(:User {id: $auth.sub})";
  private static final String GRANT = "<-[:CAN]-(:Team)<-[:MEMBER]-" + ME;
  private static final String IN_QUEUE = "(this)-[:IN]->(:Queue)" + GRANT;
  private static final String OF_CUSTOMER = "MATCH (c:Customer {id: $key})<-[:FROM]-(t:Ticket)";
  private static final String NEWEST = " RETURN t.id ORDER BY t.n DESC, t.id LIMIT 2";

  private static final Map<String, String> BY_QUEUE =
      Map.of(
          "Ticket",
          IN_QUEUE,
          "Queue",
          "(this)" + GRANT,
          "Customer",
          "(this)<-[:FROM]-(:Ticket)-[:IN]->(:Queue)" + GRANT);

  private static final List<Map<String, String>> POLICIES =
      List.of(
          Map.of(),
          BY_QUEUE,
          Map.of("Ticket", IN_QUEUE),
          Map.of("Ticket", "(this)<-[:OWNS]-" + ME),
          Map.of("Ticket", IN_QUEUE + " AND this.open = true", "Queue", "this.open = true"),
          Map.of("Queue", "(this)" + GRANT + " AND this.open = true"),
          Map.of(
              "Ticket",
              "(this)-[:IN]->(:Queue {open: true})" + GRANT,
              "Queue",
              "(this)" + GRANT + " AND this.open = true"),
          Map.of(
              "Ticket",
              "(this)-[:IN]->(:Queue)<-[:FOR]-(:Team {open: true})",
              "Queue",
              "(this)" + GRANT));

  private static final List<String> PATTERNS =
      List.of(
          OF_CUSTOMER,
          OF_CUSTOMER + " WHERE t.kind = $kind",
          OF_CUSTOMER + "-[:IN]->(q:Queue)",
          OF_CUSTOMER + "-[:IN]->(q:Queue) WHERE (q)" + GRANT,
          OF_CUSTOMER + "-[:IN]->(q:Queue) WHERE (q)" + GRANT + " AND q.kind = $kind",
          OF_CUSTOMER + "-[:IN]->(q:Queue) WHERE (q)" + GRANT + " AND 6 / t.n > q.kind",
          OF_CUSTOMER + "-[:IN]->(q:Queue)<-[:FOR]-(:Team {open: true}) WHERE (q)" + GRANT,
          OF_CUSTOMER
              + " WHERE (t)-[:IN]->(:Queue)"
              + GRANT
              + " AND size(t.tags + t.tags) >= $kind",
          "MATCH (:Customer {id: 1})<-[:FROM]-(t:Ticket)-[:IN]->(q:Queue)",
          "MATCH (c:Customer)<-[:FROM]-(t:Ticket)-[:IN]->(q) WHERE c.id IN [$key, 2] AND (q)"
              + GRANT);

  private static final List<String> ENDINGS =
      List.of(
          NEWEST,
          " RETURN t.id, t.kind ORDER BY t.n, t.id SKIP 1 LIMIT 1",
          " RETURN DISTINCT t.n AS n, t.kind ORDER BY n, t.kind LIMIT 3",
          " RETURN t.id, 6 / t.n ORDER BY size(t.tags + t.tags), t.id LIMIT 2");

  static LongStream seeds() {
    return Seeds.of(24);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void viewsAndReadsFollowEachChangeOfAParent(long seed) {
    try (var world = new World(seed, 24)) {
      List<Member> queries = new ArrayList<>();
      for (String pattern : PATTERNS) {
        String text = pattern + ENDINGS.get(world.random.nextInt(ENDINGS.size()));
        queries.add(member(text, world.drawId("User"), world.drawId("Customer")));
        queries.add(member(text, world.drawId("User"), world.drawId("Customer")));
      }
      Map<ViewKey, Watched> views = new HashMap<>();
      for (int step = 0; step < 25; step++) {
        for (Member query : queries) {
          ViewKey key = world.key(query);
          Watched view = views.computeIfAbsent(key, world::watch);
          assertThat(
                  List.of(
                      view.catchUp(), Watched.read(world.planner, key, world.graph.pinNewest())))
              .as(() -> query + " under " + world.visible + "\n" + world.explain(query))
              .map(Result::toMemberResult)
              .containsOnly(world.expected(query));
        }
        for (int commits = world.random.nextInt(3); commits >= 0; commits--) {
          world.change();
        }
      }
      views.values().forEach(Watched::close);
    }
  }

  @Test
  void manyOfThoseQueriesHaveTheFilter() {
    long filtered = 0;
    for (long seed = 0; seed < POLICIES.size(); seed++) {
      try (var world = new World(seed, 24)) {
        filtered +=
            PATTERNS.stream()
                .filter(each -> world.explain(member(each + NEWEST, 0, 0)).contains(FILTERED))
                .count();
      }
    }
    assertThat(filtered).isGreaterThan(POLICIES.size() * PATTERNS.size() / 5);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void hiddenValuesChangeNeitherWorkNorWakes(long seed) {
    try (var one = new World(seed, 24);
        var other = new World(seed, 24)) {
      long user = one.drawId("User");
      Map<String, Object> low = Map.of("n", 1L, "kind", 0L, "tags", List.of());
      Map<String, Object> high =
          Map.of("n", 99L, "kind", 1L, "tags", LongStream.range(0, 2000).boxed().toList());
      for (String pattern : PATTERNS.stream().filter(each -> each.contains("$key")).toList()) {
        Member query = member(pattern + ENDINGS.get((int) (seed / 8 % 4)), user, 1);
        assertThat(other.work(query, user, high))
            .as(() -> query + " under " + one.visible + "\n" + one.explain(query))
            .isEqualTo(one.work(query, user, low));
      }
    }
  }

  /** The last has no policy, and learns from its walk that few rows pass. */
  @ParameterizedTest
  @ValueSource(strings = {"", "-[:IN]->(q:Queue)", "-[:IN]->(q:Queue) WHERE (q)" + GRANT})
  void aViewKeepsNothingOfTheRowsThatItDoesNotShow(String rest) {
    Map<String, String> policies = rest.contains(GRANT) ? Map.of() : BY_QUEUE;
    try (var world = new World(0, 0, policies, Tuning.DEFAULT.withRows(0, 0))) {
      List<Change> changes = new ArrayList<>();
      changes.add(link("User", 9L, "MEMBER", "Team", 9L, Map.of()));
      changes.add(link("Team", 9L, "CAN", "Queue", 9L, Map.of()));
      for (long id = 0; id < 20_000; id++) {
        changes.add(put("Ticket", id, Map.of("n", id)));
        changes.add(link("Ticket", id, "FROM", "Customer", 0L, Map.of()));
        changes.add(link("Ticket", id, "IN", "Queue", id < 5000 ? 9L : 0L, Map.of()));
      }
      world.write(
          List.of(
              put("User", 9L, Map.of()), put("Team", 9L, Map.of()), put("Queue", 9L, Map.of())));
      for (int from = 0; from < changes.size(); from += 5000) {
        world.write(changes.subList(from, Math.min(from + 5000, changes.size())));
      }
      Watched view = world.watch(world.key(member(OF_CUSTOMER + rest + NEWEST, 9, 0)));
      assertThat(((Rows) view.catchUp().toMemberResult()).rows())
          .containsExactly(List.of(4999L), List.of(4998L));
      assertThat(view.bytesWithParts()).isLessThan(30_000);

      world.write(List.of(put("Ticket", 7000L, Map.of("n", 30_000L))));
      view.catchUp();
      assertThat(view.advances).isOne();
      world.write(List.of(link("Ticket", 7000L, "IN", "Queue", 9L, Map.of())));
      assertThat(((Rows) view.catchUp().toMemberResult()).rows())
          .containsExactly(List.of(7000L), List.of(4999L));
    }
  }

  @Test
  void aRowStillWaitsForWhatLiesBeyondItsParent() {
    try (var world = new World(1, 24, POLICIES.getLast(), Tuning.small(2))) {
      String text = OF_CUSTOMER + "-[:IN]->(q:Queue)<-[:FOR]-(:Team {open: true})" + NEWEST;
      assertThat(world.explain(member(text, 0, 0))).doesNotContain(FILTERED);
    }
  }

  /** The parents can't be listed before the row is known. */
  @ParameterizedTest
  @ValueSource(strings = {"t.kind", "i.kind"})
  void aPathBeyondTheParentMayReadTheRow(String value) {
    try (var world = new World(0, 24)) {
      world.write(List.of(link("Team", 0L, "SUB", "Team", 1L, Map.of("kind", 1L))));
      String path =
          "(t)-[i:IN]->(:Queue)<-[:CAN]-(:Team)<-[:SUB*0.. {kind: %s}]-(:Team)<-[:MEMBER]-" + ME;
      String text = OF_CUSTOMER + " WHERE EXISTS { " + path + " }" + NEWEST;
      assertThat(world.explain(member(text.formatted("1"), 0, 0))).contains(FILTERED);
      Member query = member(text.formatted(value), 0, 0);
      assertThat(world.watch(world.key(query)).catchUp().toMemberResult())
          .isEqualTo(world.expected(query));
    }
  }

  @Test
  void aHubThatWasCopiedForOtherQueriesHidesNoMove() {
    try (var world = new World(0, 0, BY_QUEUE, Tuning.small(0, 1000, 1000))) {
      List<Change> changes = new ArrayList<>();
      changes.add(link("User", 0L, "MEMBER", "Team", 0L, Map.of()));
      changes.add(link("Team", 0L, "CAN", "Queue", 0L, Map.of()));
      for (long id = 0; id < 300; id++) {
        changes.add(put("Ticket", id, Map.of("n", id)));
        changes.add(link("Ticket", id, "FROM", "Customer", id % 100 < 90 ? 0L : 1L, Map.of()));
      }
      world.write(changes);
      Member query = member(OF_CUSTOMER + NEWEST, 0, 0);
      for (int asked = 0; asked < 3; asked++) {
        Watched.read(world.planner, world.planner.key(query), world.graph.pinNewest());
      }
      world.write(List.of(link("Ticket", 7L, "IN", "Queue", 0L, Map.of())));
      world.planner.tidy(world.graph.pinNewest(), 0);
      assertThat(world.planner.cacheBytes()).isPositive();
      assertThat(world.explain(query)).contains(FILTERED);
      assertThat(Watched.read(world.planner, world.key(query), world.graph.pinNewest()).rows())
          .containsExactly(List.of(7L));
    }
  }

  @Test
  void aSecondParentCostsLittleHoweverManyAreListed() {
    assertThat(workWithAThousandListed(1) - workWithAThousandListed(0)).isLessThan(20_000);
  }

  /** A thousand tickets are in queue 0, and then join one that may be another. */
  private static long workWithAThousandListed(long nextQueue) {
    try (var world = new World(0, 0, BY_QUEUE, Tuning.DEFAULT.withRows(0, 0))) {
      List<Change> changes = new ArrayList<>();
      for (long id = 10; id < 1010; id++) {
        changes.add(put("Ticket", id, Map.of("n", id)));
        changes.add(link("Ticket", id, "FROM", "Customer", 0L, Map.of()));
        changes.add(link("Ticket", id, "IN", "Queue", 0L, Map.of()));
      }
      world.write(changes);
      Member query = member(OF_CUSTOMER + NEWEST, 9, 0);
      world.write(List.of(put("User", 9L, Map.of()), put("Team", 9L, Map.of())));
      Watched view = world.watch(world.key(query));
      view.catchUp();
      assertThat(world.explain(query)).contains(FILTERED);
      changes.clear();
      changes.add(link("User", 9L, "MEMBER", "Team", 9L, Map.of()));
      for (long id = 10; id < 1010; id++) {
        changes.add(link("Ticket", id, "IN", "Queue", nextQueue, Map.of()));
        changes.add(put("Queue", id, Map.of()));
        changes.add(link("Team", 9L, "CAN", "Queue", id, Map.of()));
      }
      changes.add(link("Ticket", 500L, "IN", "Queue", 500L, Map.of()));
      world.write(changes);
      assertThat(view.catchUp().rows()).containsExactly(List.of(500L));
      return view.workWithParts();
    }
  }

  /** Each would keep the list. */
  @Test
  void aHopFromManyHubsGetsNoFilter() {
    try (var world =
        new World(0, 0, Map.of("Ticket", IN_QUEUE, "Queue", "(this)" + GRANT), Tuning.DEFAULT)) {
      for (long customer = 10; customer < 160; customer++) {
        List<Change> changes = new ArrayList<>(List.of(put("Customer", customer, Map.of())));
        for (long id = 100 * customer; id < 100 * customer + 100; id++) {
          changes.add(put("Ticket", id, Map.of()));
          changes.add(link("Ticket", id, "FROM", "Customer", customer, Map.of()));
          changes.add(link("Ticket", id, "IN", "Queue", 0L, Map.of()));
        }
        world.write(changes);
      }
      String rest =
          " WITH c SKIP 0 MATCH (c)<-[:FROM]-(t:Ticket {kind: $kind})-[:IN]->(q:Queue)" + NEWEST;
      assertThat(world.explain(member("MATCH (c:Customer {id: $key})" + rest, 0, 10)))
          .contains(FILTERED);
      assertThat(world.explain(member("MATCH (c:Customer)" + rest, 0, 10)))
          .doesNotContain(FILTERED);
    }
  }

  private static Change unlink(String label, long id, String type) {
    return new Change.Unlink(new EdgePattern(new VertexId(label, id), type, null, null));
  }

  private static Member member(String text, long user, long key) {
    return new Member(text, Map.of("auth.sub", user, "key", key, "kind", 1L));
  }

  private static final class World implements AutoCloseable {
    private static final List<String> LABELS =
        List.of("User", "Team", "Queue", "Customer", "Ticket");

    private static final List<List<String>> EDGES =
        List.of(
            List.of("User", "MEMBER", "Team"),
            List.of("Team", "CAN", "Queue"),
            List.of("Team", "FOR", "Queue"),
            List.of("User", "OWNS", "Ticket"),
            List.of("Ticket", "IN", "Queue"),
            List.of("Ticket", "FROM", "Customer"));

    final Graph graph = new Graph();
    final Planner planner;
    final Random random;
    final Map<String, String> visible;
    private final NaiveStore naive = new NaiveStore();
    private final long seed;
    private final int tickets;
    private long now;

    /** It relays every hop. */
    World(long seed, int tickets) {
      this(
          seed,
          tickets,
          POLICIES.get(Math.floorMod(seed, POLICIES.size())),
          tuning(Tuning.small(seed, 1000, seed % 3 == 0 ? 5 : 1000), seed / 8 % 2 == 0 ? 0 : 4));
    }

    /** With a threshold, a query that has no barrier gets the filter only after a long walk. */
    private static Tuning tuning(Tuning small, int sharedEdges) {
      return new Tuning(
          small.spareRows(),
          small.fewVertices(),
          small.fewTouches(),
          small.slice(),
          small.hubEdges(),
          small.relayedEdges(),
          small.chainDegree(),
          small.chainEdges(),
          small.listedWays(),
          sharedEdges,
          small.mostParts(),
          small.leewayPatience(),
          small.rowDrivers(),
          small.driverDegree());
    }

    World(long seed, int tickets, Map<String, String> visible, Tuning tuning) {
      this.seed = seed;
      this.tickets = tickets;
      this.visible = visible;
      random = new Random(seed);
      planner = new Planner(ViewLimits.DEFAULT, tuning, new Interest());
      List<Change> changes = new ArrayList<>();
      Map<String, Definition> policies = new HashMap<>();
      for (String label : LABELS) {
        policies.put(
            label, new Definition.Policy(false, label, visible.getOrDefault(label, "true")));
        LongStream.range(0, size(label)).forEach(id -> changes.add(drawValues(label, id)));
      }
      for (List<String> edge : EDGES) {
        policies.put(edge.get(1), new Definition.Policy(true, edge.get(1), "true"));
        for (int i = 0; i < (edge.contains("Ticket") ? tickets : 5); i++) {
          changes.add(drawLink(edge));
        }
      }
      write(changes);
      if (!visible.isEmpty()) {
        graph.apply(++now, List.of(CommitCodec.defining(policies, true)));
      }
    }

    private int size(String label) {
      return label.equals("Ticket") ? tickets : label.equals("Queue") ? 4 : 3;
    }

    long drawId(String label) {
      return random.nextInt(size(label));
    }

    private Change drawValues(String label, long id) {
      return put(
          label,
          id,
          Map.of(
              "open", random.nextInt(4) > 0,
              "kind", random.nextLong(2),
              "n", random.nextLong(40),
              "tags", LongStream.range(0, random.nextInt(3)).boxed().toList()));
    }

    private Change drawLink(List<String> edge) {
      String from = edge.getFirst();
      String to = edge.getLast();
      return link(from, drawId(from), edge.get(1), to, drawId(to), Map.of());
    }

    /** Most changes are of a ticket's queues alone. */
    void change() {
      List<String> edge = EDGES.get(Math.min(random.nextInt(10), 4) + random.nextInt(10) / 9);
      String label = LABELS.get(Math.min(random.nextInt(10), 4));
      long id = drawId(label);
      Change unlink = unlink(edge.getFirst(), drawId(edge.getFirst()), edge.get(1));
      write(
          switch (random.nextInt(12)) {
            case 0, 1 -> List.of(unlink);
            case 2, 3, 4 -> List.of(drawLink(edge));
            case 5, 6, 7 -> List.of(unlink, drawLink(edge), drawLink(edge));
            case 8, 9 -> List.of(drawValues(label, id), drawLink(edge));
            case 10 ->
                List.of(
                    new Change.Delete(new VertexId(label, id)),
                    drawValues(label, id),
                    drawLink(EDGES.getLast()));
            default -> seed % 5 < 2 ? List.of(drawLink(EDGES.getLast())) : withOtherLabels();
          });
    }

    /** Teams and queues have the same ids. */
    private List<Change> withOtherLabels() {
      List<Change> changes = new ArrayList<>();
      for (int i = 0; i < 4; i++) {
        long id = drawId("Ticket");
        changes.add(unlink("Ticket", id, "IN"));
        changes.add(link("Ticket", id, "IN", "Team", drawId("Team"), Map.of()));
      }
      changes.add(drawLink(List.of("Queue", "FROM", "Customer")));
      return changes;
    }

    void write(List<Change> changes) {
      var commit = new Commit(List.of(), changes);
      assertThat(graph.apply(++now, commit)).isInstanceOf(Committed.class);
      naive.apply(now, commit);
    }

    private Policies.Use use() {
      return seed % 5 == 4 ? Policies.Use.OWN : Policies.Use.NAMED;
    }

    ViewKey key(Member query) {
      return planner.key(graph.definitions().policies().applyTo(query, use()));
    }

    /** The watches of many views are filed by their regions. */
    Watched watch(ViewKey key) {
      var view = new Watched(planner, key, graph);
      view.copies = seed % 3 == 1 ? 20 : 1;
      view.budget = seed % 7 < 3 ? 3 : Long.MAX_VALUE;
      return view;
    }

    MemberResult expected(Member query) {
      Member general = graph.definitions().policies().forAnyGraph().applyTo(query, use());
      return NaiveEvaluator.evaluate(general, naive.newest());
    }

    /** What a view takes to begin among hidden rows with some values, and to follow their moves. */
    List<Object> work(Member query, long user, Map<String, Object> hiddenValues) {
      var seen = (Rows) expected(member("MATCH (t:Ticket) RETURN t.id", user, 0));
      List<Long> hidden =
          LongStream.range(0, tickets)
              .filter(id -> !seen.rows().contains(List.of(id)))
              .boxed()
              .toList();
      write(hidden.stream().map(id -> put("Ticket", id, hiddenValues)).toList());
      Watched view = watch(key(query));
      List<Object> outcome = new ArrayList<>();
      outcome.add(view.catchUp().toMemberResult());
      for (long id : hidden) {
        write(
            List.of(
                unlink("Ticket", id, "FROM"),
                link("Ticket", id, "FROM", "Customer", (id + now) % 3, Map.of())));
        view.catchUp();
      }
      outcome.addAll(List.of(view.workWithParts(), view.advances));
      return outcome;
    }

    String explain(Member query) {
      return planner.explain(key(query), graph.pinNewest());
    }

    @Override
    public void close() {
      graph.close();
    }
  }
}
