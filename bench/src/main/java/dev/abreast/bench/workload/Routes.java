package dev.abreast.bench.workload;

import static dev.abreast.bench.workload.Changes.inBatches;
import static dev.abreast.bench.workload.Changes.link;
import static dev.abreast.bench.workload.Changes.properties;
import static dev.abreast.bench.workload.Changes.put;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Member;
import dev.abreast.model.VertexId;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Depots in a grid, with a road each way between neighbours. Each console watches its own cheapest
 * route of about 30 roads, and a commit draws one road's cost afresh. The depot in the middle is a
 * hub with express roads, which one route in twenty crosses. A hot commit closes or opens it.
 */
public final class Routes implements Workload {
  private static final int ROADS_A_DEPOT = 4;

  /** How many roads apart the ends of a route are. The cheapest way takes a few more. */
  private static final int SPAN = 27;

  private static final int EXPRESS_SPAN = 3;
  private static final int CONSOLES_TO_ONE_AT_HUB = 20;

  private static final String ROUTE =
      """
      MATCH p = ANY CHEAPEST (:Depot {id: $from}) \
      (()-[r:ROAD]->(stop) WHERE NOT stop.closed COST r.minutes)+ (:Depot {id: $to}) \
      RETURN [d IN nodes(p) | d.id] AS stops, reduce(sum = 0, e IN r | sum + e.minutes) AS minutes\
      """;

  private final WorkloadSize scale;
  private final int side;

  /** The last row may be short, and then has no traffic. */
  private final int depots;

  private final int fullRows;
  private final int hub;

  public Routes(WorkloadSize scale) {
    this.scale = scale;
    side = (int) Math.sqrt((double) scale.edges() / ROADS_A_DEPOT);
    depots = (int) (scale.edges() / ROADS_A_DEPOT) + side;
    fullRows = depots / side;
    hub = side / 2 * side + side / 2;
  }

  @Override
  public Stream<Commit> graph() {
    return Changes.inOrder(
        List.of(
            inBatches(scale, "depots", depots, 500, this::addDepot),
            inBatches(scale, "express", 1, 1, (_, _, out) -> addExpressRoads(out))));
  }

  @Override
  public Stream<Group> groups() {
    return IntStream.range(0, scale.consoles())
        .mapToObj(console -> {
          SplittableRandom random = scale.random("route", console);
          int span = Math.min(SPAN, side / 2);
          int across = random.nextInt(span + 1);
          int right = random.nextBoolean() ? across : -across;
          int down = random.nextBoolean() ? span - across : across - span;
          int from =
              console % CONSOLES_TO_ONE_AT_HUB == 0
                  ? hub
                      - (down / 2 + random.nextInt(-1, 2)) * side
                      - right / 2
                      + random.nextInt(-1, 2)
                  : start(down, fullRows, random) * side + start(right, side, random);
          var route = new Member(ROUTE, properties("from", from, "to", from + down * side + right));
          return new Group(Map.of("route", route), Tag.PLAIN);
        });
  }

  @Override
  public Stream<Step> commits() {
    SplittableRandom random = scale.random("traffic", 0);
    boolean[] isClosed = {false};
    return scale.traffic(
        _ -> {
          isClosed[0] = !isClosed[0];
          return Commit.of(put(depot(hub), "closed", isClosed[0]));
        },
        _ -> {
          int one = random.nextInt(fullRows - 1) * side + random.nextInt(side - 1);
          int other = one + (random.nextBoolean() ? 1 : side);
          return Commit.of(
              random.nextBoolean() ? road(one, other, random) : road(other, one, random));
        });
  }

  /** A place in a row or a column from which a move stays inside it. */
  private static int start(int move, int length, SplittableRandom random) {
    return random.nextInt(Math.max(0, -move), length - Math.max(0, move));
  }

  private void addDepot(int number, SplittableRandom random, List<Change> out) {
    out.add(put(depot(number), "closed", false));
    for (int other : new int[] {number % side == 0 ? -1 : number - 1, number - side}) {
      if (other >= 0) {
        out.add(road(number, other, random));
        out.add(road(other, number, random));
      }
    }
  }

  private void addExpressRoads(List<Change> out) {
    for (int way : new int[] {1, -1, side, -side, side + 1, side - 1, 1 - side, -1 - side}) {
      VertexId end = depot(hub + EXPRESS_SPAN * way);
      out.add(link(depot(hub), "ROAD", end, "minutes", 10));
      out.add(link(end, "ROAD", depot(hub), "minutes", 10));
    }
  }

  private static Change road(int from, int to, SplittableRandom random) {
    return link(depot(from), "ROAD", depot(to), "minutes", random.nextInt(10, 1000) / 10.0);
  }

  private static VertexId depot(long number) {
    return new VertexId("Depot", number);
  }
}
