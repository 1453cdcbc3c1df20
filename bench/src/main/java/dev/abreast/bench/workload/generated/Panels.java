package dev.abreast.bench.workload.generated;

import static dev.abreast.bench.workload.Changes.properties;
import static dev.abreast.bench.workload.generated.Facet.ACTS;
import static dev.abreast.bench.workload.generated.Facet.AMOUNT;
import static dev.abreast.bench.workload.generated.Facet.DUE;
import static dev.abreast.bench.workload.generated.Facet.FIELD;
import static dev.abreast.bench.workload.generated.Facet.FOLLOWS;
import static dev.abreast.bench.workload.generated.Facet.NAME;
import static dev.abreast.bench.workload.generated.Facet.NEEDS;
import static dev.abreast.bench.workload.generated.Facet.OWNER;
import static dev.abreast.bench.workload.generated.Facet.PLACE;
import static dev.abreast.bench.workload.generated.Facet.SCORE;
import static dev.abreast.bench.workload.generated.Facet.SEEN;
import static dev.abreast.bench.workload.generated.Facet.STATUS;
import static dev.abreast.bench.workload.generated.Facet.TAGS;
import static dev.abreast.bench.workload.generated.Panel.Scope.ANYWHERE;
import static dev.abreast.bench.workload.generated.Panel.Scope.BOARD;
import static dev.abreast.bench.workload.generated.Panel.Scope.TENANT;
import static java.lang.Math.min;

import dev.abreast.bench.workload.WorkloadSize;
import dev.abreast.bench.workload.generated.Panel.Parameters;
import dev.abreast.bench.workload.generated.Panel.Scope;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Every panel that a seed may draw, in the forms that this seed gives them. */
final class Panels {
  private final WorkloadSize scale;
  private final Schema schema;
  private final SplittableRandom random;
  final List<Panel> all = new ArrayList<>();

  /** How many rows a list is cut to. */
  final int limit;

  final double mine;
  final double onBoard;
  final double inTenant;
  final double open;

  Panels(WorkloadSize scale, Schema schema) {
    this.scale = scale;
    this.schema = schema;
    random = scale.random("panels", 0);
    limit = Schema.any(random, List.of(5, 10, 10, 20, 20, 25, 50));
    mine = schema.itemsPerUser();
    onBoard = mine * schema.teamSize;
    inTenant = onBoard * min(schema.boardsPerTenant, schema.boards);
    open = schema.openShare;
  }

  static List<Panel> optional(WorkloadSize scale, Schema schema) {
    Panels panels = new Panels(scale, schema);
    panels.addListsOfABoard();
    panels.addSums();
    panels.addHops();
    panels.addListsOfATenant();
    panels.addHubs();
    panels.addSearches();

    return panels.all;
  }

  /** The panels that ask for what is near a point. */
  static List<Panel> places(WorkloadSize scale, Schema schema) {
    Panels panels = new Panels(scale, schema);
    panels.addPlaces();
    return panels.all;
  }

  /** What every console has: the hot commit's notice, and its board's count of changes. */
  static List<Panel> fixed(WorkloadSize scale, Schema schema) {
    Panels panels = new Panels(scale, schema);
    panels.add(
        "notice",
        BOARD,
        "MATCH (:User {id: $me})-[:BASED]->(r:Region) RETURN r.notice AS notice",
        Map.of());
    panels.add(
        "board", BOARD, "MATCH (b:Board {id: $board}) RETURN b.changes AS changes", Map.of());
    return panels.all;
  }

  private void addListsOfABoard() {
    add(
        "ranking",
        BOARD,
        """
        MATCH (i:Item)-[:ON]->(:Board {id: $board}) \
        RETURN i.id AS item, i.score AS score ORDER BY score DESC LIMIT $limit\
        """,
        Map.of(SCORE, top(onBoard)));
    add(
        "commonValue",
        BOARD,
        """
        MATCH (i:Item {status: 'open'})-[:ON]->(:Board {id: $board}) \
        RETURN i.id AS item, i.due AS due ORDER BY due LIMIT $limit\
        """,
        Map.of(STATUS, top(open * onBoard), DUE, top(open * onBoard)));
    add(
        "threshold",
        BOARD,
        """
        MATCH (:Board {id: $board})<-[:ON]-(i:Item) WHERE i.amount > $least \
        RETURN i.id AS item, i.amount AS amount\
        """,
        (_, own) -> properties("least", schema.amount(own.nextDouble(0.96, 1))),
        Map.of(AMOUNT, 0.04 * onBoard));
    add(
        "unseen",
        BOARD,
        """
        MATCH (me:User {id: $me}), (:Board {id: $board})<-[:ON]-(i:Item) \
        WHERE NOT (me)-[:SEEN]->(i) RETURN i.id AS item, i.due AS due ORDER BY due DESC LIMIT $limit\
        """,
        Map.of(SEEN, top(onBoard) / schema.teamSize, DUE, top(onBoard)));
    add(
        "unblocked",
        BOARD,
        """
        MATCH (:Board {id: $board})<-[:ON]-(i:Item) WHERE i.status = 'open' \
        AND NOT EXISTS { (i)-[:NEEDS]->(:Item {status: 'open'}) } RETURN count(i) AS ready\
        """,
        Map.of(STATUS, 2 * open * (1 - open) * onBoard, NEEDS, 2 * open * open * onBoard));
    add(
        "customField",
        BOARD,
        "MATCH (:Board {id: $board})<-[:ON]-(i:Item) WHERE i.f%d = $value RETURN i.id AS item ORDER BY item LIMIT $limit"
            .formatted(random.nextInt(schema.fields)),
        (_, own) -> properties("value", own.nextInt(Items.FIELD_VALUES)),
        Map.of(FIELD, onBoard / schema.fields / Items.FIELD_VALUES));
    add(
        "activity",
        BOARD,
        """
        MATCH (u:User)-[a:ACTED]->(i:Item)-[:ON]->(:Board {id: $board}) \
        RETURN a.at AS at, u.name AS who, i.id AS item ORDER BY at DESC LIMIT $limit\
        """,
        Map.of(ACTS, onBoard));
  }

  private void addSums() {
    add(
        "sums",
        BOARD,
        """
        MATCH (:Board {id: $board})<-[:ON]-(i:Item) \
        RETURN i.status AS status, count(*) AS items, sum(i.amount) AS total\
        """,
        Map.of(STATUS, 2 * open * (1 - open) * onBoard, AMOUNT, onBoard));
    add(
        "sumOverThreshold",
        BOARD,
        """
        MATCH (:Board {id: $board})<-[:ON]-(i:Item {status: 'open'})-[:OWNER]->(u:User) \
        WITH u, sum(i.amount) AS total WHERE total > $budget RETURN u.name AS who\
        """,
        (_, _) -> properties("budget", schema.amount(0.9 * open * mine)),
        Map.of(
            AMOUNT,
            0.05 * open * onBoard,
            STATUS,
            0.1 * open * onBoard,
            OWNER,
            0.1 * open * onBoard));
    add(
        "sumOfEdges",
        BOARD,
        """
        MATCH (:User {id: $me})<-[:OWNER]-(i:Item)<-[a:ACTED]-(:User) \
        RETURN count(a) AS acts, sum(a.n) AS effort, max(a.n) AS most\
        """,
        Map.of(ACTS, mine, OWNER, mine));
  }

  private void addHops() {
    double rows = top(open * mine);
    add(
        "optionalHop",
        BOARD,
        """
        MATCH (:User {id: $me})<-[:OWNER]-(i:Item {status: 'open'}) OPTIONAL MATCH (i)-[:TAGGED]->(t:Tag) \
        RETURN i.id AS item, collect(t.name) AS tags ORDER BY item LIMIT $limit\
        """,
        Map.of(STATUS, rows, OWNER, rows, TAGS, rows / 2));
    add(
        "threeHops",
        BOARD,
        """
        MATCH (:User {id: $me})<-[:OWNER]-(i:Item {status: 'open'})-[:NEEDS]->(n:Item)-[:OWNER]->(u:User) \
        RETURN i.id AS item, n.id AS waitsFor, u.name AS who ORDER BY item LIMIT $limit\
        """,
        Map.of(STATUS, rows, OWNER, 1.5 * rows, NEEDS, rows / 2));
    add(
        "chain",
        BOARD,
        """
        MATCH (:User {id: $me})<-[:OWNER]-(:Item)-[:NEEDS*1..3]->(n:Item {status: 'held'}) \
        RETURN DISTINCT n.id AS item\
        """,
        Map.of(STATUS, 0.1 * mine, OWNER, 0.1 * mine, NEEDS, 0.2 * mine));
    add(
        "feed",
        ANYWHERE,
        """
        MATCH (:User {id: $me})-[:FOLLOWS]->(u:User)<-[:OWNER]-(i:Item) \
        RETURN i.id AS item, u.name AS who, i.due AS due ORDER BY due DESC LIMIT $limit\
        """,
        Map.of(DUE, top(schema.follows * mine), OWNER, top(schema.follows * mine), FOLLOWS, mine));
    add(
        "suggestions",
        ANYWHERE,
        """
        MATCH (me:User {id: $me})-[:FOLLOWS]->(:User)-[:FOLLOWS]->(s:User) \
        WHERE s <> me AND NOT (me)-[:FOLLOWS]->(s) \
        RETURN s.id AS user, count(*) AS shared ORDER BY shared DESC, user LIMIT 5\
        """,
        Map.of(FOLLOWS, mine * (1 + 5.0 / schema.follows)));
  }

  /**
   * An application with tenants checks the user's permission in every query, in one of two ways.
   */
  private void addListsOfATenant() {
    String gated =
        random.nextBoolean()
            ? "MATCH (:User {id: $me})-[:MEMBER]->(:Tenant {id: $tenant})<-[:OF]-(b:Board)<-[:ON]-(i:Item) "
            : """
            MATCH (t:Tenant {id: $tenant}) WHERE EXISTS { (:User {id: $me})-[:MEMBER]->(t) } \
            MATCH (t)<-[:OF]-(b:Board)<-[:ON]-(i:Item) \
            """;
    add(
        "gatedRanking",
        TENANT,
        gated
            + "RETURN i.id AS item, b.id AS board, i.score AS score ORDER BY score DESC LIMIT $limit",
        Map.of(SCORE, top(inTenant)));
    add(
        "gatedQueue",
        TENANT,
        gated
            + "WHERE i.status = 'open' RETURN i.id AS item, i.due AS due ORDER BY due LIMIT $limit",
        Map.of(DUE, top(open * inTenant), STATUS, top(open * inTenant)));
    add(
        "gatedSum",
        TENANT,
        gated + "WHERE i.amount > $least RETURN count(*) AS large, sum(i.amount) AS total",
        (_, _) -> properties("least", schema.amount(1 - min(1, limit / inTenant))),
        Map.of(AMOUNT, top(inTenant)));
    add(
        "gatedUnusedProperty",
        TENANT,
        gated + "WHERE i.escalated = true RETURN i.id AS item",
        Map.of());
  }

  private void addHubs() {
    int hubs = Math.clamp(scale.consoles() / 100, 1, schema.tags);
    add(
        "hubRanking",
        ANYWHERE,
        """
        MATCH (:Tag {id: $tag})<-[:TAGGED]-(i:Item) \
        RETURN i.id AS item, i.score AS score ORDER BY score DESC LIMIT $limit\
        """,
        (_, own) -> properties("tag", id(Label.TAG, schema.tagWithRank(own.nextInt(hubs)))),
        Map.of(SCORE, 2.0 * limit, TAGS, 2.0 * limit));
    double watched = 0.1 * schema.tagsPerItem * onBoard;
    add(
        "hubTriangle",
        BOARD,
        """
        MATCH (:User {id: $me})-[:WATCHES]->(t:Tag)<-[:TAGGED]-(i:Item)-[:ON]->(:Board {id: $board}) \
        RETURN t.name AS tag, count(i) AS items\
        """,
        Map.of(TAGS, watched));
    add(
        "rankingByValue",
        ANYWHERE,
        """
        MATCH (i:Item {kind: $kind}) \
        RETURN i.id AS item, i.score AS score ORDER BY score DESC LIMIT $limit\
        """,
        (_, own) -> properties("kind", Schema.kind(own.nextInt(schema.kinds))),
        Map.of(SCORE, top((double) schema.items / schema.kinds)));
  }

  private void addSearches() {
    double share = min(1, (double) limit / schema.items);
    add(
        "commonAndRareValue",
        ANYWHERE,
        "MATCH (i:Item {status: $status, code: $code}) RETURN i.id AS item, i.name AS name",
        (_, own) ->
            properties(
                "status",
                own.nextBoolean() ? "open" : "done",
                "code",
                own.nextInt(1 + schema.items / Items.ITEMS_PER_CODE)),
        Map.of(STATUS, 2 * open * Items.ITEMS_PER_CODE, NAME, 0.5 * Items.ITEMS_PER_CODE));
    add(
        "window",
        ANYWHERE,
        "MATCH (i:Item) WHERE $from <= i.due < $to RETURN i.id AS item, i.due AS due ORDER BY due",
        (_, own) -> {
          double from = own.nextDouble();
          return properties("from", schema.time(from), "to", schema.time(from + share));
        },
        Map.of(DUE, 2.0 * limit));
    add(
        "nextPage",
        ANYWHERE,
        """
        MATCH (i:Item) WHERE i.amount >= $from \
        RETURN i.id AS item, i.amount AS amount ORDER BY amount LIMIT $limit\
        """,
        (_, own) -> properties("from", schema.amount(own.nextDouble())),
        Map.of(AMOUNT, 2.0 * limit));
    int letters = (int) Math.max(1, Math.log(1 / share) / Math.log(26));
    add(
        "prefix",
        ANYWHERE,
        """
        MATCH (i:Item) WHERE i.name STARTS WITH $typed \
        RETURN i.id AS item, i.name AS name ORDER BY name LIMIT $limit\
        """,
        (_, own) -> properties("typed", Schema.word(own.nextDouble(), letters)),
        Map.of(NAME, 2.0 * limit));
    add(
        "pageOfIds",
        ANYWHERE,
        """
        MATCH (i:Item) WHERE i.id > $after \
        RETURN i.id AS item, i.status AS status ORDER BY item LIMIT $limit\
        """,
        (_, own) -> properties("after", id(Label.ITEM, own.nextInt(schema.items))),
        Map.of(STATUS, 2 * open * limit));
    double side = Items.SIDE * Math.sqrt(share);
    add(
        "viewport",
        ANYWHERE,
        """
        MATCH (i:Item) WHERE i.x >= $west AND i.x < $east AND i.y >= $south AND i.y < $north \
        RETURN i.id AS item, i.x AS x, i.y AS y\
        """,
        (_, own) -> {
          double west = own.nextDouble(Items.SIDE);
          double south = own.nextDouble(Items.SIDE);
          return properties(
              "west", west, "east", west + side, "south", south, "north", south + side);
        },
        Map.of(PLACE, 1.3 * limit));
  }

  private void addPlaces() {
    String distance = "point.distance(point({x: i.x, y: i.y}), point({x: $x, y: $y}))";
    double radius = Items.SIDE * Math.sqrt(min(1, (double) limit / schema.items) / Math.PI);
    Parameters around =
        (_, own) ->
            properties(
                "x", own.nextDouble(Items.SIDE), "y", own.nextDouble(Items.SIDE), "radius", radius);
    add(
        "radius",
        ANYWHERE,
        "MATCH (i:Item) WHERE " + distance + " < $radius RETURN i.id AS item, i.x AS x, i.y AS y",
        around,
        Map.of(PLACE, 1.3 * limit));
    add(
        "nearest",
        ANYWHERE,
        "MATCH (i:Item) RETURN i.id AS item, " + distance + " AS away ORDER BY away LIMIT $limit",
        around,
        Map.of(PLACE, 1.3 * limit));
  }

  /** A list's exposure: a row leaves it, or another enters. */
  double top(double candidates) {
    return 2 * min(limit, candidates);
  }

  void add(String name, Scope scope, String query, Map<Facet, Double> exposure) {
    add(name, scope, query, (_, _) -> properties(), exposure);
  }

  void add(String name, Scope scope, String query, Parameters own, Map<Facet, Double> exposure) {
    String text = schema.oriented(query.replace("$limit", Integer.toString(limit)));
    Parameters parameters =
        (user, drawn) -> {
          var values = own.of(user, drawn);
          values.putAll(
              properties(
                  "me", id(Label.USER, user),
                  "board", id(Label.BOARD, user / schema.teamSize),
                  "tenant", id(Label.TENANT, schema.tenantOfUser(user))));
          values.keySet().removeIf(parameter -> !text.contains("$" + parameter));
          return values;
        };
    all.add(new Panel(name, scope, text, parameters, exposure));
  }

  Object id(Label label, int number) {
    return schema.vertex(label, number).id();
  }
}
