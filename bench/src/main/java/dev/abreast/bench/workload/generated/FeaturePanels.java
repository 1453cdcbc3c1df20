package dev.abreast.bench.workload.generated;

import static dev.abreast.bench.workload.Changes.properties;
import static dev.abreast.bench.workload.generated.Facet.DEADLINE;
import static dev.abreast.bench.workload.generated.Facet.FOLLOWS;
import static dev.abreast.bench.workload.generated.Facet.NEEDS;
import static dev.abreast.bench.workload.generated.Facet.OWNER;
import static dev.abreast.bench.workload.generated.Facet.POSITION;
import static dev.abreast.bench.workload.generated.Facet.ROAD;
import static dev.abreast.bench.workload.generated.Facet.SCORE;
import static dev.abreast.bench.workload.generated.Facet.STATUS;
import static dev.abreast.bench.workload.generated.Facet.URGENCY;
import static dev.abreast.bench.workload.generated.Panel.Scope.ANYWHERE;
import static dev.abreast.bench.workload.generated.Panel.Scope.BOARD;
import static dev.abreast.bench.workload.generated.Panel.Scope.TENANT;

import dev.abreast.bench.workload.WorkloadSize;
import dev.abreast.bench.workload.generated.Panel.Parameters;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The panels of paths, stored points, times and second labels. */
final class FeaturePanels {
  private static final double METRES_A_DEGREE = 111_195;

  private final Panels panels;
  private final Schema schema;

  private FeaturePanels(WorkloadSize scale, Schema schema) {
    this.panels = new Panels(scale, schema);
    this.schema = schema;
  }

  /** Those of each of the four features. */
  static List<List<Panel>> byFeature(WorkloadSize scale, Schema schema) {
    return Stream.<Consumer<FeaturePanels>>of(
            FeaturePanels::addPaths,
            FeaturePanels::addPoints,
            FeaturePanels::addTimes,
            FeaturePanels::addLabels)
        .map(feature -> {
          var some = new FeaturePanels(scale, schema);
          feature.accept(some);
          return some.panels.all;
        })
        .toList();
  }

  private void addPaths() {
    Sites sites = schema.sites;
    double onRoute = (double) sites.span / sites.roads() * schema.items;
    panels.add(
        "cheapest",
        ANYWHERE,
        """
        MATCH p = ANY CHEAPEST (:Site {id: $from}) \
        (()-[r:ROAD]->(stop) WHERE NOT stop:Closed COST r.km)+ (:Site {id: $to}) \
        RETURN [s IN nodes(p) | s.id] AS stops, reduce(km = 0, e IN r | km + e.km) AS km\
        """,
        (_, own) -> sites.ends(own),
        Map.of(ROAD, 1.5 * onRoute));
    panels.add(
        "fewestRoads",
        ANYWHERE,
        """
        MATCH p = shortestPath((:Site {id: $from})-[r:ROAD* WHERE r.km > 0]->(:Site {id: $to})) \
        RETURN [s IN nodes(p) | s.id] AS stops\
        """,
        (_, own) -> sites.ends(own),
        Map.of(ROAD, 0.2 * onRoute));
    panels.add(
        "separation",
        ANYWHERE,
        """
        MATCH p = shortestPath((:User {id: $me})-[:FOLLOWS*..8]->(:User {id: $other})) \
        RETURN [u IN nodes(p) | u.id] AS between\
        """,
        (_, own) -> properties("other", panels.id(Label.USER, own.nextInt(schema.users))),
        Map.of(FOLLOWS, 4 * panels.mine / schema.follows));
    panels.add(
        "blockers",
        BOARD,
        """
        MATCH (:User {id: $me})<-[:OWNER]-(i:Item) MATCH p = (i)-[:NEEDS*]->(b:Item) \
        WHERE all(n IN nodes(p) WHERE n.status = 'open') RETURN count(DISTINCT b) AS blockers\
        """,
        Map.of(
            STATUS, 4 * panels.open * panels.open * panels.mine,
            NEEDS, 2 * panels.open * panels.open * panels.mine,
            OWNER, 2 * panels.open * panels.open * panels.mine));
  }

  private void addPoints() {
    double share = Math.sqrt(Math.min(1, (double) panels.limit / schema.items));
    Parameters around =
        (_, own) -> {
          double x = own.nextDouble(1 - share / 2);
          double y = own.nextDouble(1 - share / 2);
          return properties(
              "centre", schema.position(x, y),
              "corner", schema.position(x + share, y + share),
              "metres", schema.degreesOfSquare() * share / Math.sqrt(Math.PI) * METRES_A_DEGREE);
        };
    Map<Facet, Double> exposure = Map.of(POSITION, 1.3 * panels.limit);
    panels.add(
        "circle",
        ANYWHERE,
        "MATCH (i:Item) WHERE point.distance(i.at, $centre) < $metres RETURN i.id AS item, i.at AS at",
        around,
        exposure);
    panels.add(
        "box",
        ANYWHERE,
        "MATCH (i:Item) WHERE point.withinBBox(i.at, $centre, $corner) RETURN i.id AS item, i.at AS at",
        around,
        exposure);
    panels.add(
        "closest",
        ANYWHERE,
        """
        MATCH (i:Item) RETURN i.id AS item, point.distance(i.at, $centre) AS away \
        ORDER BY away LIMIT $limit\
        """,
        around,
        exposure);
  }

  private void addTimes() {
    panels.add(
        "overdue",
        BOARD,
        """
        MATCH (:Board {id: $board})<-[:ON]-(i:Item) \
        WHERE i.by < datetime() - duration('PT1H') RETURN count(i) AS overdue\
        """,
        Map.of(DEADLINE, 0.5 * panels.onBoard));
    panels.add(
        "dueToday",
        BOARD,
        """
        MATCH (:Board {id: $board})<-[:ON]-(i:Item) \
        WHERE date(datetime({datetime: i.by, timezone: $zone})) = date({timezone: $zone}) \
        RETURN i.id AS item, i.by AS deadline\
        """,
        (_, own) -> properties("zone", Schema.any(own, Schema.ZONES)),
        Map.of(DEADLINE, 2 * panels.onBoard / Schema.DEADLINE_DAYS));
    panels.add(
        "comingUp",
        BOARD,
        """
        MATCH (:Board {id: $board})<-[:ON]-(i:Item) WHERE i.by > datetime() \
        RETURN i.id AS item, i.by AS deadline ORDER BY deadline LIMIT $limit\
        """,
        Map.of(DEADLINE, panels.top(0.5 * panels.onBoard)));
    double width = Math.min(1, (double) panels.limit / schema.items);
    panels.add(
        "period",
        ANYWHERE,
        "MATCH (i:Item) WHERE i.by >= $from AND i.by < $to RETURN i.id AS item, i.by AS deadline",
        (_, own) -> {
          double from = own.nextDouble();
          return properties("from", schema.deadline(from), "to", schema.deadline(from + width));
        },
        Map.of(DEADLINE, 2.0 * panels.limit));
  }

  private void addLabels() {
    double urgent = Items.URGENT_SHARE;
    double flips = 2 * urgent * (1 - urgent);
    panels.add(
        "urgent",
        BOARD,
        "MATCH (i:Item:Urgent)-[:ON]->(:Board {id: $board}) RETURN i.id AS item",
        Map.of(URGENCY, flips * panels.onBoard));
    panels.add(
        "urgentOfMine",
        BOARD,
        "MATCH (i:Urgent)-[:OWNER]->(:User {id: $me}) RETURN i.id AS item, labels(i) AS labels",
        Map.of(URGENCY, flips * panels.mine, OWNER, 2 * urgent * panels.mine));
    panels.add(
        "calmOfTenant",
        TENANT,
        """
        MATCH (:Tenant {id: $tenant})<-[:OF]-(:Board)<-[:ON]-(i:Item) WHERE NOT i:Urgent \
        RETURN i.id AS item, i.score AS score ORDER BY score DESC LIMIT $limit\
        """,
        Map.of(URGENCY, flips * panels.top(panels.inTenant), SCORE, panels.top(panels.inTenant)));
  }
}
