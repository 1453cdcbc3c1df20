#!/usr/bin/env node
// Usage: statements.mjs URL [VERTICES=1000000] [SECONDS=4] [FORM...]
// Fills two labels, and then commits each form of statement or guard as fast as it is answered.
// It prints the rate, the time of one commit alone, and the share that the leader ran a second time.
import { connect, unchanged } from "../clients/js/src/node.js";

const [url, size = 1_000_000, seconds = 4, ...chosen] = process.argv.slice(2);
const vertices = Number(size);
const IN_FLIGHT = 256;
const BATCH = 5000;
const client = connect(url, { followHints: false });

const below = (limit) => Math.floor(Math.random() * limit);
const write = (cypher, params = {}) => ({ do: [{ cypher, params }] });
const move = () => [{ put: ["Truck", below(1000)], set: { km: below(1000) } }];
const job = (id, state) => ({ put: ["Job", id], set: { state, due: 1000 * id } });
const FOLDERS = "MATCH (f:Folder) WHERE f.id IN $ids RETURN f.id, f.name";

let nextJob = Date.now() * 4;
let shown;
/** Every other commit adds a job, so the queue keeps its length. */
const withArrivals = (commit) => () => (nextJob++ % 2 ? { do: [job(nextJob, "open")] } : commit);
const FORMS = {
  id: () => write("MATCH (j:Job {id: $id}) SET j.x = 1", { id: below(vertices) }),
  limit: () => write("MATCH (j:Job) WITH j LIMIT 1 SET j.x = 1"),
  ids: () =>
    write("MATCH (j:Job) WHERE $id <= j.id < $id + 5 SET j.x = 2", { id: below(vertices) }),
  due: () =>
    write("MATCH (j:Job) WHERE $now - 5000 < j.due <= $now SET j.x = 3", {
      now: 1000 * below(vertices),
    }),
  foreach: () =>
    write("FOREACH (id IN $ids | MERGE (t:Tag {id: id}) SET t.token = randomUUID())", {
      ids: [below(100_000), below(100_000)],
    }),
  rights: () => ({
    if: [
      {
        some: "MATCH (:Folder {id: $id})-[:IN*0..]->()<-[:MAY_EDIT]-(u:User {id: 1}) RETURN u",
        params: { id: below(vertices) },
      },
    ],
    do: move(),
  }),
  shortest: () =>
    write(
      "MATCH p = shortestPath((f:Folder {id: $id})-[:IN*]->(:Folder {id: 0})) SET f.depth = length(p)",
      { id: 1 + below(vertices - 1) },
    ),
  unchanged: () => ({ if: shown, do: move() }),
  claim: withArrivals(
    write(
      "MATCH (j:Job {state: 'open'}) WITH j ORDER BY j.due LIMIT 1 SET j.state = 'taken' RETURN j.id",
    ),
  ),
  oldest: withArrivals(write("MATCH (j:Job) WITH j ORDER BY j.due LIMIT 1 DELETE j")),
};

async function fill() {
  for (let first = 0; first < vertices; first += BATCH) {
    const ids = Array.from({ length: Math.min(BATCH, vertices - first) }, (_, i) => first + i);
    await client.commit({
      do: ids.flatMap((id) => [
        job(id, id < vertices / 2 ? "done" : "open"),
        { put: ["Folder", id], set: { name: `folder ${id}` } },
        ...(id === 0 ? [] : [{ link: [["Folder", id], "IN", ["Folder", Math.floor(id / 8)]] }]),
      ]),
    });
  }
  await client.commit(write("MATCH (f:Folder {id: 0}) CREATE (:User {id: 1})-[:MAY_EDIT]->(f)"));
}

async function secondRuns() {
  const metrics = await (await fetch(`${url}/metrics`)).text();
  return Number(metrics.match(/^abreast_serial_query_runs_total (.+)/m)[1]);
}

/** Returns how many commits were answered. */
async function send(next, inFlight, millis) {
  const end = performance.now() + millis;
  let count = 0;
  const loop = async () => {
    for (; performance.now() < end; count++) await client.commit(next());
  };
  await Promise.all(Array.from({ length: inFlight }, loop));
  return count;
}

const { members } = await client.query({ users: { query: "MATCH (u:User) RETURN u" } });
if (members.users.rows.length === 0) await fill();
const ids = Array.from({ length: 50 }, () => below(vertices));
shown = unchanged(await client.query({ folders: { query: FOLDERS, params: { ids } } }));
for (const form of chosen.length > 0 ? chosen : Object.keys(FORMS)) {
  const start = performance.now();
  for (let i = 0; i < 2; i++) await client.commit(FORMS[form]());
  const firstMillis = Math.round(performance.now() - start);
  await send(FORMS[form], IN_FLIGHT, 1000 * seconds);
  const before = await secondRuns();
  const count = await send(FORMS[form], IN_FLIGHT, 1000 * seconds);
  const ranTwice = Number((((await secondRuns()) - before) / count).toFixed(3));
  const aloneMillis = Number((300 / (await send(FORMS[form], 1, 300))).toFixed(2));
  const perSecond = Math.round(count / seconds);
  console.log(JSON.stringify({ form, perSecond, ranTwice, aloneMillis, firstMillis }));
}
process.exit();
