package dev.abreast.graph;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.cypher.Policies;
import dev.abreast.graph.RightsOracle.Condition;
import dev.abreast.graph.RightsOracle.Item;
import dev.abreast.graph.RightsOracle.Link;
import dev.abreast.graph.RightsOracle.Node;
import dev.abreast.graph.RightsOracle.Part;
import dev.abreast.graph.RightsOracle.World;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Definition;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Outcome;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.oracle.Seeds;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * One console's random commits, under random policies that can rest on themselves, are refused for
 * granting themselves a right just if the {@link RightsOracle} finds no order for them. {@code
 * -Dseeds=N} runs more seeds.
 */
final class RandomRightsTest {
  private static final int COMMITS = 150;

  private static final String CALLER = "eve";
  private static final Node EVE = new Node("User", CALLER);
  private static final Node ANN = new Node("User", "ann");
  private static final Node THEIRS = new Node("Team", "theirs");
  private static final Node BELOW = new Node("Team", "below");
  private static final Node OWN = new Node("Team", "own");
  private static final Node FRESH = new Node("Team", "fresh");
  private static final Node FILED = new Node("Doc", "filed");

  /** Every team and document has the caller's tenant, which singles out none of them. */
  private static final String TENANT = "acme";

  private static final Map<String, Object> OF_TENANT = Map.of("org", TENANT);

  private static final String ME = "(:User {id: $auth.sub})";
  private static final String SELF = "this.id = $auth.sub";
  private static final Condition ANYONE = when("true", (_, _) -> true);

  /** By label or type. A role is a label or a property, and passes and invites name each other. */
  private static final Map<String, List<Condition>> CONDITIONS =
      Map.of(
          "User",
          List.of(
              ANYONE,
              when(SELF, (it, _) -> isEve(it)),
              selfOrAdmin("Admin", "NOT this:Admin", "(:User:Admin {id: $auth.sub})"),
              selfOrAdmin("Admin", "NOT this:Admin", "(:Admin {id: $auth.sub})"),
              selfOrAdmin("boss", "this.boss IS NULL", "(:User {id: $auth.sub, boss: true})"),
              new Condition(
                  "EXISTS { MATCH (me:User {id: $auth.sub}) WHERE me.boss OR (me = this AND me.boss IS NULL) }",
                  List.of(
                      (_, all) -> all.get(EVE).has("boss", true),
                      (it, all) -> isEve(it) && all.has(EVE) && !all.get(EVE).has("boss", true)))),
          "Team",
          List.of(
              ANYONE,
              when("(this)<-[:MEMBER]-" + ME, (it, all) -> isMember(it.node(), all)),
              when(
                  "(this)-[:UNDER*0..2]->(:Team)<-[:MEMBER]-" + ME,
                  (it, all) -> rules(it.node(), all))),
          "MEMBER",
          List.of(
              when(memberOf("endNode(this)"), (it, all) -> isMember(it.link().to(), all)),
              when(
                  "endNode(this) IN [" + ME + "-[:MEMBER]->(t) | t]",
                  (it, all) -> isMember(it.link().to(), all)),
              when(
                  "this.by = $auth.sub AND EXISTS { MATCH (:User {id: this.by})-[:MEMBER]->(t) WHERE t = endNode(this) }",
                  (it, all) -> it.has("by", CALLER) && isMember(it.link().to(), all)),
              when(
                  "startNode(this).id = $auth.sub AND EXISTS { MATCH (u)-[:MEMBER]->()<-[:UNDER*0..2]-(t)"
                      + " WHERE u = startNode(this) AND t = endNode(this) }",
                  (it, all) -> it.link().from().equals(EVE) && rules(it.link().to(), all)),
              when(
                  "EXISTS { MATCH (:User {id: $auth.sub + ''})-[:MEMBER]->(t:Team {org: $auth.org}) WHERE t = endNode(this) }",
                  (it, all) -> isMember(it.link().to(), all))),
          "UNDER",
          List.of(
              when(
                  memberOf("startNode(this)") + " AND " + memberOf("endNode(this)"),
                  (it, all) -> isMember(it.link().from(), all) && isMember(it.link().to(), all)),
              when(
                  "EXISTS { MATCH (t)-[:UNDER*0..2]->()<-[:MEMBER]-%s WHERE t = endNode(this) }"
                      .formatted(ME),
                  (it, all) -> rules(it.link().to(), all)),
              when(
                  "EXISTS { MATCH (u:User {id: $auth.sub})-[:MEMBER]->()<-[:UNDER*0..2]-(t) WHERE t = endNode(this)"
                      + " MATCH (u)-[:MEMBER]->()<-[:UNDER*0..2]-(s {org: $auth.org}) WHERE s = startNode(this) }",
                  (it, all) -> rules(it.link().from(), all) && rules(it.link().to(), all))),
          "Doc",
          List.of(
              when("(this)-[:IN]->(:Team)<-[:MEMBER]-" + ME, RandomRightsTest::isInOwnTeam),
              when(
                  "EXISTS { MATCH (d:Doc)-[:IN]->(t) WHERE d = this MATCH (t)<-[:MEMBER]-"
                      + ME
                      + " }",
                  RandomRightsTest::isInOwnTeam)),
          "IN",
          List.of(
              when("startNode(this).id <> 'x'", (_, _) -> true),
              when(memberOf("endNode(this)"), (it, all) -> isMember(it.link().to(), all)),
              when(
                  "EXISTS { MATCH (d)-[:IN]->(:Team)<-[:MEMBER]-%s WHERE d = startNode(this) } AND %s"
                      .formatted(ME, memberOf("endNode(this)")),
                  RandomRightsTest::ownsBothEnds),
              when(
                  "EXISTS { MATCH (u:User {id: $auth.sub})-[:MEMBER]->(t:Team) WHERE t = endNode(this)"
                      + " MATCH (u)-[:MEMBER]->(:Team)<-[:IN]-(d:Doc {org: $auth.org}) WHERE d = startNode(this) }",
                  RandomRightsTest::ownsBothEnds)),
          "Pass",
          List.of(
              when(
                  "EXISTS { (:Pass {user: $auth.sub, team: this.team}) }",
                  (it, all) -> all.all("Pass").anyMatch(pass -> isEvesFor(pass, it))),
              when(
                  "this.user = $auth.sub AND EXISTS { (:Invite {id: this.by, team: this.team, user: $auth.sub}) }",
                  (it, all) -> it.has("user", CALLER) && isEvesFor(named("Invite", it, all), it))),
          "Invite",
          List.of(
              when(
                  "EXISTS { (:Pass {id: this.by, team: this.team, user: $auth.sub}) }",
                  (it, all) -> isEvesFor(named("Pass", it, all), it))));

  private static Condition when(String text, BiPredicate<Item, World> reason) {
    return new Condition(text, List.of(reason));
  }

  private static Condition selfOrAdmin(String role, String lacksRole, String admin) {
    return new Condition(
        "(%s AND %s) OR EXISTS { %s }".formatted(SELF, lacksRole, admin),
        List.of(
            (it, _) -> isEve(it) && !it.has(role, true), (_, all) -> all.get(EVE).has(role, true)));
  }

  private static String memberOf(String team) {
    return "EXISTS { MATCH %s-[:MEMBER]->(t) WHERE t = %s }".formatted(ME, team);
  }

  private static boolean isEve(Item user) {
    return user.key().equals(EVE);
  }

  private static boolean isMember(Node team, World all) {
    return all.has(new Link(EVE, "MEMBER", team));
  }

  private static Stream<Node> targets(Node from, String type, World all) {
    return all.all(type).map(Item::link).filter(it -> it.from().equals(from)).map(Link::to);
  }

  private static boolean rules(Node team, World all) {
    return isMember(team, all)
        || targets(team, "UNDER", all)
            .anyMatch(parent ->
                isMember(parent, all)
                    || targets(parent, "UNDER", all).anyMatch(top -> isMember(top, all)));
  }

  private static boolean isInOwnTeam(Item doc, World all) {
    return targets(doc.node(), "IN", all).anyMatch(team -> isMember(team, all));
  }

  private static boolean ownsBothEnds(Item filing, World all) {
    return isInOwnTeam(all.get(filing.link().from()), all) && isMember(filing.link().to(), all);
  }

  private static Item named(String label, Item by, World all) {
    return all.get(new Node(label, (String) by.values().get("by")));
  }

  private static boolean isEvesFor(Item grant, Item row) {
    return grant.has("user", CALLER) && grant.has("team", row.values().get("team"));
  }

  private int allowed;
  private int refused;

  @Test
  void aCommitGrantsItselfARightJustIfItsChangesHaveNoOrder() {
    long[] seeds = Seeds.of(40).toArray();
    for (long seed : seeds) {
      try (var store = new Statements()) {
        new Round(seed, store).play();
      }
    }
    assertThat(List.of(allowed, refused)).allMatch(count -> count > 2 * seeds.length);
  }

  private final class Round {
    final long seed;
    final Statements store;
    final SplittableRandom random;
    final Map<String, Condition> conditions = new TreeMap<>();
    final RightsOracle oracle;
    final Change check;

    World stored = new World(Map.of());

    Round(long seed, Statements store) {
      this.seed = seed;
      this.store = store;
      random = new SplittableRandom(seed);
      List<Definition> policies = new ArrayList<>();
      new TreeMap<>(CONDITIONS)
          .forEach((name, all) -> {
            Condition condition = pick(all);
            conditions.put(name, condition);
            boolean isType = Character.isUpperCase(name.charAt(1));
            policies.add(new Definition.Policy(isType, name, "true", condition.text()));
          });
      oracle = new RightsOracle(conditions, RandomRightsTest::rules);
      check =
          new Change.Cypher(
              requireNonNull(Policies.among(policies).writeRules())
                  .check(claim -> claim.equals("auth.org") ? TENANT : CALLER));
    }

    void play() {
      for (int i = 0; i < COMMITS; i++) {
        World before = nextStart();
        World after = changed(before);
        assertThat(commit(before)).isInstanceOf(Committed.class);
        Outcome outcome = commit(after, check);
        String scene =
            "seed %d: %s from %s to %s under %s"
                .formatted(seed, outcome, before, changesTo(before, after), texts());
        if (!oracle.passesOnBothSides(before, after)) {
          assertThat(outcome).as(scene).isInstanceOf(Failure.class);
        } else if (outcome instanceof Failure failure) {
          assertThat(failure.code()).as(scene).isEqualTo(ErrorCode.FORBIDDEN);
          // An edge may also be refused for what it does to one of its ends.
          boolean isForOrder = failure.message().contains("grant itself");
          assertThat(isForOrder && oracle.hasOrder(before, after)).as(scene).isFalse();
          refused += isForOrder ? 1 : 0;
        } else {
          assertThat(oracle.hasOrder(before, after)).as(scene).isTrue();
          allowed++;
        }
      }
    }

    private List<String> texts() {
      return conditions.values().stream().map(Condition::text).toList();
    }

    private World nextStart() {
      Map<Part, Map<String, Object>> items = new HashMap<>();
      Stream.of(THEIRS, BELOW, OWN, FILED).forEach(key -> items.put(key, OF_TENANT));
      Stream.of(ANN, new Link(BELOW, "UNDER", THEIRS), new Link(FILED, "IN", THEIRS))
          .forEach(key -> items.put(key, Map.of()));
      items.put(new Link(ANN, "MEMBER", THEIRS), Map.of("by", "ann"));
      if (random.nextInt(3) > 0) {
        items.put(EVE, nextRole());
        items.put(new Link(EVE, "MEMBER", pick(List.of(OWN, OWN, THEIRS))), Map.of("by", CALLER));
        items.put(new Node(pick(List.of("Pass", "Invite")), "1"), nextGrant());
      }
      return new World(items);
    }

    private World changed(World before) {
      Map<Part, Map<String, Object>> items = new HashMap<>(before.items());
      for (int left = 1 + random.nextInt(3); left > 0; left--) {
        Node user = pick(List.of(EVE, EVE, EVE, ANN));
        Node team = nextTeam();
        switch (random.nextInt(9)) {
          case 0 -> items.put(user, nextRole());
          case 1, 2, 3 -> link(items, new Link(user, "MEMBER", team));
          case 4 -> link(items, new Link(team, "UNDER", nextTeam()));
          case 5 -> link(items, new Link(pick(List.of(FILED, new Node("Doc", "1"))), "IN", team));
          case 6 -> items.remove(new Link(EVE, "MEMBER", team));
          default -> {
            Map<String, Object> grant = nextGrant();
            for (String label : List.of("Pass", "Invite")) {
              if (random.nextInt(3) > 0) {
                items.put(new Node(label, pick(List.of("1", "2", "2"))), grant);
              }
            }
          }
        }
      }
      return new World(items);
    }

    private void link(Map<Part, Map<String, Object>> items, Link link) {
      items.putIfAbsent(link.from(), link.type().equals("MEMBER") ? Map.of() : OF_TENANT);
      items.putIfAbsent(link.to(), OF_TENANT);
      items.put(link, link.type().equals("MEMBER") ? Map.of("by", CALLER) : Map.of());
    }

    private Node nextTeam() {
      return pick(List.of(THEIRS, BELOW, OWN, FRESH, FRESH));
    }

    private Map<String, Object> nextRole() {
      return pick(List.of(Map.of(), Map.of(), Map.of("Admin", true), Map.of("boss", true)));
    }

    private Map<String, Object> nextGrant() {
      return Map.of(
          "user", pick(List.of(CALLER, CALLER, "ann")),
          "team", pick(List.of(OWN, THEIRS)).id(),
          "by", pick(List.of("1", "2", "2")));
    }

    private <T> T pick(List<T> all) {
      return all.get(random.nextInt(all.size()));
    }

    private Outcome commit(World goal, Change... last) {
      List<Change> changes = new ArrayList<>(changesTo(stored, goal));
      changes.addAll(List.of(last));
      Outcome outcome = store.commit(new Commit(List.of(), changes));
      stored = outcome instanceof Committed ? goal : stored;
      return outcome;
    }
  }

  private static List<Change> changesTo(World from, World to) {
    return RightsOracle.changed(from, to).stream()
        .sorted(
            Comparator.comparing((Part key) -> key instanceof Link).thenComparing(Part::toString))
        .map(key -> changeOf(key, to))
        .toList();
  }

  private static Change changeOf(Part key, World to) {
    Map<String, Object> values = new HashMap<>(to.get(key).values());
    boolean isAdmin = values.remove("Admin") != null;
    return switch (key) {
      case Node node when to.has(key) ->
          new Change.Put(
              idOf(node), new Update(values, Map.of(), true, false, Map.of("Admin", isAdmin)));
      case Node node -> new Change.Delete(idOf(node));
      case Link(Node from, String type, Node end) when to.has(key) ->
          new Change.Link(
              new EdgeId(idOf(from), type, idOf(end)), new Update(values, Map.of(), true, false));
      case Link(Node from, String type, Node end) ->
          new Change.Unlink(new EdgePattern(idOf(from), type, idOf(end)));
    };
  }

  private static VertexId idOf(Node node) {
    return new VertexId(node.label(), node.id());
  }
}
