// The queries that the audit's commits hold, each with its meaning worked out in plain code.
import { TENANT_CHANGES, TENANT_FINDS } from "./tenants.js";

const OVERLAP =
  "MATCH (:Desk)-[b:BOOKED]->(:Dock {id: $dock}) WHERE b.start < $end AND $start < b.end";

const overlapping = (g, { dock, start, end }) =>
  g
    .matches([null, "BOOKED", ["Dock", dock]])
    .filter(({ properties: booking }) => booking.start < end && start < booking.end);

export const CLASHES = `${OVERLAP} RETURN b`;
export const CARRIED = "MATCH (l:Load)-[:ON]->(:Truck {id: $truck}) RETURN l";
export const CANCEL = `${OVERLAP} DELETE b`;
export const PROMOTE = `MATCH (l:Load)-[:ON]->(:Truck {id: $truck}) WHERE l.rank < 7
  SET l.rank = l.rank + 1 REMOVE l.tags`;
export const REOPEN = `MERGE (d:Depot {id: $depot}) ON CREATE SET d.open = false
  ON MATCH SET d.open = true`;

const carried = (g, { truck }) => g.into({ label: "Truck", id: truck }, "ON");

/** For each guard's query, what it finds. */
export const FINDS = new Map([[CLASHES, overlapping], [CARRIED, carried], ...TENANT_FINDS]);

/** For each Cypher write, the plain changes that it comes to, or null if it fails. */
export const CHANGES = new Map([
  ...TENANT_CHANGES,
  [
    CANCEL,
    (g, params) =>
      overlapping(g, params).map(({ from, type, to, key }) => ({ unlink: [from, type, to, key] })),
  ],
  [
    PROMOTE,
    (g, params) =>
      carried(g, params)
        .filter(({ properties }) => properties.rank < 7)
        .map(({ id }) => ({ put: ["Load", id], set: { tags: null }, add: { rank: 1 } })),
  ],
  [
    REOPEN,
    (g, { depot }) => [
      { put: ["Depot", depot], set: { open: Boolean(g.vertex(["Depot", depot])) } },
    ],
  ],
]);
