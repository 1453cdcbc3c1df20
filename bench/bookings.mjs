#!/usr/bin/env node
// Usage: bookings.mjs URL plain|guard|lookup|long|cypher|optimistic [TRUCKS=1] [COMMITS_PER_SECOND=5000] [SECONDS=10] [RUNAWAYS=0]
// Books and frees 24 hours of some trucks at a fixed rate, and prints the time to each answer.
// RUNAWAYS other writers each keep sending a guard that passes its budget.
import { setTimeout as sleep } from "node:timers/promises";
import { connect } from "../clients/js/src/node.js";

const [url, mode, ...numbers] = process.argv.slice(2);
const [trucks = 1, rate = 5000, seconds = 10, runaways = 0] = numbers.map(Number);
const WARM_UP_SECONDS = 5;
const OVERLAP = "WHERE s.start < $end AND $start < s.end";
const CLASHES = {
  guard: `MATCH (:Truck {id: $truck})<-[:ON]-(s:Shift) ${OVERLAP} RETURN s.id`,
  long: `WITH size(range(1, 250000)) AS padding MATCH (:Truck {id: $truck})<-[:ON]-(s:Shift) ${OVERLAP} RETURN s.id, padding`,
  lookup: `MATCH (s:Shift {truck: $truck}) ${OVERLAP} RETURN s.id`,
};
const BOOK = `MATCH (t:Truck {id: $truck}) WHERE NOT EXISTS { (t)<-[:ON]-(s:Shift) ${OVERLAP} }
  CREATE (:Shift {id: $id, truck: $truck, start: $start, end: $end})-[:ON]->(t)`;

const below = (limit) => Math.floor(Math.random() * limit);
const clients = Array.from({ length: 8 }, () => connect(url, { followHints: false }));

/** Half book an hour or two. The others free one. */
function nextCommit() {
  const [truck, start] = [below(trucks), below(24)];
  const slot = { truck, start, end: start + 1 + below(2) };
  const shift = ["Shift", `${truck}-${start}`];
  const guards = (kind) =>
    mode === "plain"
      ? [kind === "none" ? { absent: shift } : { exists: shift }]
      : [{ [kind]: CLASHES[mode] ?? CLASHES.guard, params: slot }];
  if (below(2) === 0) return { if: guards("some"), do: [{ delete: shift }] };
  if (mode === "cypher") return { do: [{ cypher: BOOK, params: { ...slot, id: shift[1] } }] };
  return {
    if: guards("none"),
    do: [{ put: shift, set: slot }, { link: [shift, "ON", ["Truck", truck]] }],
  };
}

/** For comparison: reads at a snapshot, and commits if the truck's version is as it was, or tries again. */
async function commitOptimistically(client, { if: [guard], do: changes }) {
  const { params } = guard;
  const truck = ["Truck", params.truck];
  const version = { query: "MATCH (t:Truck {id: $truck}) RETURN t.version", params };
  for (;;) {
    const { members } = await client.query({ version, clashes: { query: CLASHES.guard, params } });
    if (members.clashes.rows.length > 0 === "none" in guard) throw { code: "guard_failed" };
    try {
      return await client.commit({
        if: [{ exists: truck, with: { version: members.version.rows[0][0] } }],
        do: [...changes, { put: truck, add: { version: 1 } }],
      });
    } catch {
      outcomes.conflicts = (outcomes.conflicts ?? 0) + 1;
    }
  }
}

async function runAway() {
  const client = connect(url, { followHints: false });
  const none = "UNWIND range(1, 3000) AS a UNWIND range(1, 3000) AS b RETURN a";
  for (;;) await client.commit({ if: [{ none }], do: [] }).catch(() => {});
}

await clients[0].commit({
  do: Array.from({ length: trucks }, (_, id) => ({ put: ["Truck", id] })),
});
for (let i = 0; i < runaways; i++) runAway();
const outcomes = {};
const millis = [];
const open = new Set();
const begin = performance.now();
for (let sent = 0; sent < rate * (WARM_UP_SECONDS + seconds); await sleep(1)) {
  for (; sent < ((performance.now() - begin) * rate) / 1000; sent++) {
    const [due, isMeasured] = [begin + (sent * 1000) / rate, sent >= rate * WARM_UP_SECONDS];
    const [client, commit] = [clients[sent % clients.length], nextCommit()];
    const answer = (
      mode === "optimistic" ? commitOptimistically(client, commit) : client.commit(commit)
    )
      .then(
        () => "committed",
        (error) => error.code,
      )
      .then((outcome) => {
        open.delete(answer);
        if (!isMeasured) return;
        outcomes[outcome] = (outcomes[outcome] ?? 0) + 1;
        millis.push(performance.now() - due);
      });
    open.add(answer);
  }
}
await Promise.all(open);
millis.sort((a, b) => a - b);
const at = (share) => Number(millis[Math.floor(share * (millis.length - 1))].toFixed(1));
console.log(
  JSON.stringify({ mode, trucks, rate, outcomes, p50: at(0.5), p99: at(0.99), max: at(1) }),
);
process.exit();
