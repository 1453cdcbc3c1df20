package dev.abreast.bench.workload.freight;

import dev.abreast.bench.workload.WorkloadSize;
import dev.abreast.model.VertexId;

/**
 * How many of each thing there are, and which belongs to which.
 *
 * <p>The part that is under way grows with the consoles, and history fills the remaining edges.
 * Where that would leave too little history, consoles share dispatchers.
 */
final class Company {
  static final int TRUCKS_PER_DISPATCHER = 8;
  static final int LOADS_PER_DISPATCHER = 24;
  static final int ROUTES_PER_DEPOT = 32;
  static final int MAINLAND = 0;
  static final int NETWORKS = 2;
  static final int CONSOLES_PER_EXPENSIVE = 1000;

  private static final int EDGES_PER_LOAD = 5;
  private static final int DISPATCHERS_PER_DEPOT = 2;
  private static final int DEPOTS_PER_DISTRICT = 3;
  private static final int CONSOLES_PER_REGION = 500;
  private static final int MIN_EDGES_PER_DISPATCHER = 400;
  private static final int DISPATCHERS_WITHOUT_CONSOLES = 40_000;

  /** A million, and a margin for the uneven spread of loads over depots. */
  private static final int EXPENSIVE_PATHS = 1_020_000;

  final WorkloadSize scale;
  final int dispatchers;

  /** Not counting the hubs, whose numbers follow. */
  final int depots;

  final int trucks;
  final int activeLoads;
  final int historyLoads;
  final int planners;
  final int depotsPerPlanner;
  private final int depotsPerRegion;

  Company(WorkloadSize scale) {
    this.scale = scale;
    int wanted = scale.consoles() == 0 ? DISPATCHERS_WITHOUT_CONSOLES : scale.consoles();
    dispatchers = (int) Math.min(wanted, scale.edges() / MIN_EDGES_PER_DISPATCHER);
    depots = Math.max(ROUTES_PER_DEPOT + 1, Math.ceilDiv(dispatchers, DISPATCHERS_PER_DEPOT));
    trucks = dispatchers * TRUCKS_PER_DISPATCHER;
    activeLoads = dispatchers * LOADS_PER_DISPATCHER;
    int consolesPerDepot = DISPATCHERS_PER_DEPOT * Math.ceilDiv(wanted, dispatchers);
    depotsPerRegion = Math.max(1, CONSOLES_PER_REGION / consolesPerDepot);
    planners =
        scale.consoles() < CONSOLES_PER_EXPENSIVE
            ? 0
            : Math.max(1, dispatchers / CONSOLES_PER_EXPENSIVE);

    long routes = (long) depots * (ROUTES_PER_DEPOT + 1) + NETWORKS * ROUTES_PER_DEPOT;
    long forLoads = scale.edges() - routes - dispatchers - 3L * trucks;
    long coverBudget = scale.edges() / 20;
    long leastLoads = Math.max(1, (forLoads - coverBudget) / EDGES_PER_LOAD);
    long toCover = Math.ceilDiv((long) EXPENSIVE_PATHS * depots, leastLoads);
    depotsPerPlanner = planners == 0 ? 0 : (int) Math.min(toCover, coverBudget / planners);
    long loads = (forLoads - (long) planners * depotsPerPlanner) / EDGES_PER_LOAD;
    historyLoads = (int) Math.max(0, loads - activeLoads);
  }

  static VertexId dispatcher(int number) {
    return new VertexId("Dispatcher", number);
  }

  static VertexId depot(int number) {
    return new VertexId("Depot", number);
  }

  static VertexId truck(int number) {
    return new VertexId("Truck", number);
  }

  /** The driver of the truck with the same number. */
  static VertexId driver(int number) {
    return new VertexId("Driver", number);
  }

  static VertexId load(long number) {
    return new VertexId("Load", number);
  }

  static int managerOf(int truck) {
    return truck / TRUCKS_PER_DISPATCHER;
  }

  static int depotOf(int dispatcher) {
    return dispatcher / DISPATCHERS_PER_DEPOT;
  }

  static int districtOf(int depot) {
    return depot / DEPOTS_PER_DISTRICT;
  }

  static int networkOf(int depot) {
    return depot % 5 < 3 ? MAINLAND : MAINLAND + 1;
  }

  int regionOf(int depot) {
    return depot / depotsPerRegion;
  }

  int hubOf(int network) {
    return depots + network;
  }

  /** The other dispatcher at the same depot, or this one where there is none. */
  int colleagueOf(int dispatcher) {
    return Math.min(dispatcher ^ 1, dispatchers - 1);
  }

  /** The parameter that a console gives to panels of this scope. */
  int key(Panel.Scope scope, int console) {
    int dispatcher = console % dispatchers;
    return switch (scope) {
      case DISPATCHER -> dispatcher;
      case DEPOT -> depotOf(dispatcher);
      case DISTRICT -> districtOf(depotOf(dispatcher));
      case REGION -> regionOf(depotOf(dispatcher));
      case NETWORK -> networkOf(depotOf(dispatcher));
      case PLANNER -> console / CONSOLES_PER_EXPENSIVE % planners;
    };
  }

  /**
   * The pallets that a depot has room for. About 1% of a full region's depots are over it, and more
   * of a small one's, so that the panel has a few rows at any scale.
   */
  int capacityOf(int depot) {
    double loads = (double) activeLoads / depots;
    double mean = loads * (Fleet.MAX_PALLETS + 1) / 2;
    double deviation = Math.sqrt(loads * (Fleet.MAX_PALLETS + 1) * (2 * Fleet.MAX_PALLETS + 1) / 6);
    double margin = Math.clamp(Math.log(dispatchers) / 2 - 0.6, 0.5, 2.5);
    return (int) (mean + margin * deviation) + depot % 7 * 5;
  }

  long expensivePaths() {
    return (long) depotsPerPlanner * (activeLoads + historyLoads) / depots;
  }
}
