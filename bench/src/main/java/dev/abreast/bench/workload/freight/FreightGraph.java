package dev.abreast.bench.workload.freight;

import static dev.abreast.bench.workload.Changes.inBatches;
import static dev.abreast.bench.workload.Changes.link;
import static dev.abreast.bench.workload.Changes.put;
import static dev.abreast.bench.workload.freight.Company.ROUTES_PER_DEPOT;
import static dev.abreast.bench.workload.freight.Company.depot;
import static dev.abreast.bench.workload.freight.Company.dispatcher;

import dev.abreast.bench.workload.Changes;
import dev.abreast.bench.workload.WorkloadSize;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.EdgeId;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Builds the graph that the traffic starts from. */
final class FreightGraph {
  private static final List<String> PLACE_STARTS =
      List.of(
          "Ash", "Bright", "Cold", "Dun", "Elm", "Fair", "Glen", "High", "Iron", "Kings", "Long");
  private static final List<String> PLACE_ENDS =
      List.of("ford", "haven", "field", "port", "mouth", "bridge", "wick");
  private static final List<String> MODELS = List.of("box", "reefer", "flatbed", "tanker");
  private static final List<String> HUB_NAMES = List.of("Mainland hub", "Islands hub");
  private static final long HISTORY_MILLIS = 3 * 365 * 24 * Fleet.HOUR_MILLIS;
  private static final int WIDEST_ROUTE_STRIDE = 12;

  private final Company company;

  FreightGraph(Company company) {
    this.company = company;
  }

  Stream<Commit> commits() {
    WorkloadSize scale = company.scale;
    Fleet fleet = new Fleet(company);
    int allDepots = company.depots + Company.NETWORKS;
    return Changes.inOrder(
        List.of(
            inBatches(scale, "depots", allDepots, 1000, this::addDepot),
            inBatches(scale, "routes", allDepots, 50, this::addRoutes),
            inBatches(scale, "desks", company.dispatchers, 50, FreightGraph::addDispatcher),
            inBatches(scale, "history", company.historyLoads, 300, this::addDeliveredLoad),
            inBatches(
                scale,
                "loads",
                company.activeLoads,
                300,
                (slot, _, out) -> fleet.at(slot).dispatch(Fleet.START_MILLIS, out)),
            inBatches(
                scale,
                "covers",
                company.planners * company.depotsPerPlanner,
                2000,
                (item, _, out) -> out.add(cover(item)))));
  }

  static double latitude(SplittableRandom random) {
    return random.nextInt(3_600_000, 4_100_000) / 1e5;
  }

  static double longitude(SplittableRandom random) {
    return random.nextInt(-8_200_000, -7_500_000) / 1e5;
  }

  private void addDepot(int number, SplittableRandom random, List<Change> out) {
    VertexId depot = depot(number);
    out.add(put(depot, "open", true, "lat", latitude(random), "lon", longitude(random)));
    if (number >= company.depots) {
      int network = number - company.depots;
      out.add(put(depot, "name", HUB_NAMES.get(network), "hubOf", network));
      return;
    }
    int round = number / (PLACE_STARTS.size() * PLACE_ENDS.size());
    String name =
        PLACE_STARTS.get(number % PLACE_STARTS.size())
            + PLACE_ENDS.get(number % PLACE_ENDS.size())
            + (round == 0 ? "" : " " + round);
    out.add(put(depot, "name", name, "capacity", company.capacityOf(number)));
    out.add(put(depot, "region", company.regionOf(number), "district", Company.districtOf(number)));
  }

  /**
   * Any two ordinary routes take 90 minutes or more, and the best ways through a hub under 70. So
   * every depot's best reroutes use its hub, and closing the hub changes them all.
   */
  private void addRoutes(int from, SplittableRandom random, List<Change> out) {
    boolean isHub = from >= company.depots;
    int stride = Math.min(WIDEST_ROUTE_STRIDE, (company.depots - 1) / ROUTES_PER_DEPOT);
    for (int i = 0; i < ROUTES_PER_DEPOT; i++) {
      int to = (from + 1 + i * stride + random.nextInt(stride)) % company.depots;
      out.add(route(from, to, isHub ? 20 + 25 * i : random.nextInt(45, 400), random));
    }
    if (!isHub) {
      out.add(route(from, company.hubOf(Company.networkOf(from)), random.nextInt(10, 20), random));
    }
  }

  private static Change route(int from, int to, int minutes, SplittableRandom random) {
    int km = minutes * random.nextInt(60, 90) / 60;
    return link(depot(from), "ROUTE", depot(to), "minutes", minutes, "km", km);
  }

  private static void addDispatcher(int number, SplittableRandom random, List<Change> out) {
    VertexId dispatcher = dispatcher(number);
    VertexId depot = depot(Company.depotOf(number));
    out.add(put(dispatcher, "name", "Desk " + number, "shift", number % 2 == 0 ? "day" : "night"));
    out.add(link(dispatcher, "WORKS_AT", depot));
    for (int i = 0; i < Company.TRUCKS_PER_DISPATCHER; i++) {
      int truckNumber = number * Company.TRUCKS_PER_DISPATCHER + i;
      VertexId truck = Company.truck(truckNumber);
      VertexId driver = Company.driver(truckNumber);
      String plate = "TW-" + (1000 + truckNumber);
      String model = MODELS.get(random.nextInt(MODELS.size()));
      out.add(put(truck, "plate", plate, "model", model, "inService", true, "speed", 0));
      out.add(
          put(
              truck,
              "lat",
              latitude(random),
              "lon",
              longitude(random),
              "seen",
              Fleet.START_MILLIS));
      out.add(put(driver, "name", "Driver " + truckNumber, "minutesDriven", random.nextInt(400)));
      out.add(link(dispatcher, "MANAGES", truck));
      out.add(link(driver, "DRIVES", truck));
      out.add(link(truck, "BASED_AT", depot));
    }
  }

  private void addDeliveredLoad(int number, SplittableRandom random, List<Change> out) {
    long age = HISTORY_MILLIS / company.historyLoads * (company.historyLoads - number);
    long due = (Fleet.START_MILLIS - 2 * Fleet.HOUR_MILLIS - age) / 60_000 * 60_000;
    var load = new Fleet.Load(number, random.nextInt(company.trucks), company.depots, due, random);
    load.record("delivered", out);
    load.archive(out);
  }

  /** Where depots are too few for a million paths, a planner covers each in several shifts. */
  private Change cover(int item) {
    int planner = item / company.depotsPerPlanner;
    int nth = item % company.depotsPerPlanner;
    long firstDepot = (long) planner * company.depots / company.planners;
    VertexId depot = depot((int) ((firstDepot + nth) % company.depots));
    int shift = nth / company.depots;
    String key = shift == 0 ? "" : "shift " + shift;
    return new Change.Link(new EdgeId(dispatcher(planner), "COVERS", depot, key), Update.NONE);
  }
}
