package dev.abreast.bench.workload.freight;

import dev.abreast.bench.workload.Changes;
import dev.abreast.model.Member;
import java.util.List;

/** The queries of a freight console. Each takes one parameter, named by its scope. */
public enum Panel {
  LATE_LOADS(
      "lateLoads",
      Scope.DISPATCHER,
      """
      MATCH (:Dispatcher {id: $me})-[:OWNS]->(l:Load) WHERE l.eta > l.due \
      RETURN l.id AS load, l.ref AS ref, l.eta AS eta, l.due AS due ORDER BY eta\
      """),
  TRUCKS(
      "trucks",
      Scope.DISPATCHER,
      """
      MATCH (:Dispatcher {id: $me})-[:MANAGES]->(t:Truck) OPTIONAL MATCH (l:Load)-[:ON]->(t) \
      RETURN t.id AS truck, t.plate AS plate, collect(l.id) AS loads, sum(l.pallets) AS pallets \
      ORDER BY truck\
      """),
  LOADS(
      "loads",
      Scope.DISPATCHER,
      """
      MATCH (:Dispatcher {id: $me})-[:OWNS]->(l:Load)-[:ON]->(t:Truck) \
      RETURN l.id AS load, t.id AS truck, l.eta AS eta ORDER BY load\
      """),
  OVER_CAPACITY(
      "overCapacity",
      Scope.REGION,
      """
      MATCH (d:Depot {region: $region})<-[:DUE_AT]-(l:Load) \
      WITH d, sum(l.pallets) AS pallets WHERE pallets > d.capacity \
      RETURN d.id AS depot, d.name AS name, pallets, d.capacity AS capacity ORDER BY depot\
      """),
  REROUTES(
      "reroutes",
      Scope.DEPOT,
      """
      MATCH (:Depot {id: $depot})-[a:ROUTE]->(via:Depot)-[b:ROUTE]->(dest:Depot) \
      WHERE via.open AND dest.id <> $depot \
      RETURN via.id AS via, dest.id AS dest, a.minutes + b.minutes AS minutes \
      ORDER BY minutes LIMIT 10\
      """),
  FLEET_MAP(
      "fleetMap",
      Scope.DISTRICT,
      """
      MATCH (:Depot {district: $district})<-[:BASED_AT]-(t:Truck) \
      RETURN t.id AS truck, t.lat AS lat, t.lon AS lon ORDER BY truck\
      """),
  DRIVERS(
      "drivers",
      Scope.DISPATCHER,
      """
      MATCH (:Dispatcher {id: $me})-[:MANAGES]->(t:Truck)<-[:DRIVES]-(d:Driver) \
      RETURN d.name AS driver, t.id AS truck, t.speed AS speed, t.seen AS seen, \
      d.minutesDriven AS minutesDriven ORDER BY truck\
      """),
  INBOUND(
      "inbound",
      Scope.DEPOT,
      """
      MATCH (:Depot {id: $depot})<-[:DUE_AT]-(l:Load) \
      RETURN l.id AS load, l.pallets AS pallets, l.eta AS eta ORDER BY eta\
      """),
  HUBS(
      "hubs",
      Scope.NETWORK,
      """
      MATCH (h:Depot {hubOf: $network}) RETURN h.id AS depot, h.name AS name, h.open AS open\
      """),
  IDLE_TRUCKS(
      "idleTrucks",
      Scope.DISTRICT,
      """
      MATCH (:Depot {district: $district})<-[:BASED_AT]-(t:Truck) \
      WHERE NOT EXISTS { (:Load)-[:ON]->(t) } RETURN t.id AS truck, t.plate AS plate\
      """),
  TOTALS(
      "totals",
      Scope.DISPATCHER,
      """
      MATCH (:Dispatcher {id: $me})-[:OWNS]->(l:Load) \
      RETURN count(*) AS loads, sum(l.kg) AS kg, max(l.eta - l.due) AS worstDelay\
      """),
  LATE_BY_DEPOT(
      "lateByDepot",
      Scope.DISTRICT,
      """
      MATCH (d:Depot {district: $district})<-[:DUE_AT]-(l:Load) WHERE l.eta > l.due \
      RETURN d.id AS depot, count(*) AS late ORDER BY late DESC\
      """),
  /** The expensive one: it walks every load, past or present, bound for thousands of depots. */
  WORST_DELAYS(
      "worstDelays",
      Scope.PLANNER,
      """
      MATCH (:Dispatcher {id: $planner})-[:COVERS]->(d:Depot)<-[:TO]-(l:Load) WHERE l.eta > l.due \
      RETURN d.id AS depot, l.id AS load, l.eta - l.due AS delay ORDER BY delay DESC LIMIT 10\
      """);

  static final List<Panel> ON_EVERY_CONSOLE =
      List.of(LATE_LOADS, TRUCKS, LOADS, OVER_CAPACITY, REROUTES);
  static final List<Panel> OPTIONAL =
      List.of(FLEET_MAP, DRIVERS, INBOUND, HUBS, IDLE_TRUCKS, TOTALS, LATE_BY_DEPOT);

  /** What a panel's parameter names. */
  enum Scope {
    DISPATCHER("me"),
    DEPOT("depot"),
    DISTRICT("district"),
    REGION("region"),
    NETWORK("network"),
    PLANNER("planner");

    private final String parameter;

    Scope(String parameter) {
      this.parameter = parameter;
    }
  }

  private final String memberName;
  private final Scope scope;
  private final String query;

  Panel(String memberName, Scope scope, String query) {
    this.memberName = memberName;
    this.scope = scope;
    this.query = query;
  }

  /** The name that the panel has in a group. */
  public String memberName() {
    return memberName;
  }

  Scope scope() {
    return scope;
  }

  Member member(int key) {
    return new Member(query, Changes.properties(scope.parameter, key));
  }
}
