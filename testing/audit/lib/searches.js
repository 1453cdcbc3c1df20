// Queries that search for paths, each answered by listing every path among the five depots.
import { ascending } from "./values.js";

const START = "(:Depot {id: 'd' + toString($me)})";
const GOAL = "(:Depot {id: 'd4'})";
const STOPS = "[d IN nodes(p) | d.id] AS stops";

/** The edges of each path that comes to no depot twice. It may come back to its start. */
function paths(g, from, before = []) {
  return g
    .matches([from, "ROUTE", null])
    .filter(({ to }) => before.every((edge) => edge.to[1] !== to[1]))
    .map((edge) => [...before, edge])
    .flatMap((path) => [path, ...paths(g, path.at(-1).to, path)]);
}

const pathsOf = (g, me) => paths(g, ["Depot", `d${me}`]);
const stops = (path) => [path[0].from[1], ...path.map(({ to }) => to[1])];
const km = (path) => path.reduce((sum, { properties }) => sum + properties.km, 0);

/** The best path to the goal, if any: by cost, then by length, then by its edges from left to right. */
function best(g, me, cost) {
  const rank = (path) => [cost(path), path.length, path.map(({ to, key }) => [to, key])];
  return pathsOf(g, me)
    .filter((path) => path.at(-1).to[1] === "d4")
    .sort((a, b) => ascending(rank(a), rank(b)))
    .slice(0, 1);
}

export const SEARCHES = {
  shortest: [
    `MATCH p = shortestPath(${START}-[:ROUTE*]->${GOAL}) RETURN ${STOPS}`,
    (g, me) => best(g, me, () => 0).map((path) => [stops(path)]),
  ],
  cheapest: [
    `MATCH p = ANY CHEAPEST ${START}-[r:ROUTE COST r.km]->+${GOAL}
     RETURN ${STOPS}, reduce(km = 0, e IN r | km + e.km) AS km`,
    (g, me) => best(g, me, km).map((path) => [stops(path), km(path)]),
  ],
  reachable: [
    `MATCH ${START}-[r:ROUTE* WHERE r.km < 9]->(d) RETURN DISTINCT d.id AS depot`,
    (g, me) => {
      const allowed = pathsOf(g, me).filter((path) => path.every((edge) => edge.properties.km < 9));
      return [...new Set(allowed.map((path) => path.at(-1).to[1]))].sort().map((id) => [id]);
    },
  ],
};
