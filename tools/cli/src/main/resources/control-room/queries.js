const MY_DEPOT = "MATCH (:Dispatcher {id: $me})-[:WORKS_AT]->(home:Depot)";

const QUERIES = {
  loads: `MATCH (:Dispatcher {id: $me})-[:OWNS]->(l:Load)-[:ON]->(t:Truck), (l)-[:DUE_AT]->(d:Depot)
    RETURN l.id AS id, d.name AS depot, d.open AS open, l.pallets AS pallets, t.id AS truck,
      t.plate AS plate
    ORDER BY id`,
  trucks: `MATCH (:Dispatcher {id: $me})-[:MANAGES]->(t:Truck)
    OPTIONAL MATCH (l:Load)-[:ON]->(t)
    RETURN t.id AS id, t.plate AS plate, collect(l.id) AS loads, sum(l.pallets) AS pallets
    ORDER BY id`,
  late: `MATCH (:Dispatcher {id: $me})-[:OWNS]->(l:Load)-[:ON]->(t:Truck) WHERE l.eta > l.due
    RETURN l.id AS id, t.plate AS plate, (l.eta - l.due) / 60000 AS minutes
    ORDER BY minutes DESC`,
  full: `MATCH (d:Depot)<-[:DUE_AT]-(l:Load)
    WITH d, sum(l.pallets) AS pallets WHERE pallets > d.capacity
    RETURN d.id AS id, d.name AS name, pallets, pallets - d.capacity AS over
    ORDER BY over DESC`,
  drivers: `MATCH (d:Driver {relief: true})
    RETURN d.id AS id, d.name AS name,
      [(d)<-[:FOR]-(s:Shift) | s {.id, .desk, .start, .end}] AS shifts
    ORDER BY id`,
  routes: `${MY_DEPOT} WHERE home.open
    MATCH p = ANY CHEAPEST (home) (()-[r:ROUTE]->(stop) WHERE stop.open COST r.minutes)+ (goal)
    WHERE goal <> home
    RETURN goal.id AS id, [d IN nodes(p) | d.id] AS stops,
      reduce(total = 0, leg IN r | total + leg.minutes) AS minutes
    ORDER BY id`,
  depots: `${MY_DEPOT} MATCH (d:Depot)
    RETURN d.id AS id, d.name AS name, d.open AS open, d.hubOf IS NOT NULL AS hub, d = home AS home
    ORDER BY id`,
};

/**
 * The group that one desk watches.
 * @param {number} me the dispatcher's id
 * @returns {import("../page/abreast/index.js").Members}
 */
export function deskGroup(me) {
  return Object.fromEntries(
    Object.entries(QUERIES).map(([name, query]) => [name, { query, params: { me } }]),
  );
}
