#!/usr/bin/env node
// Measures `abreast follow` between a scratch PostgreSQL database and an empty cluster, both running.
// pgbench moves trucks between depots at RATE transactions a second, or at 0 as fast as it can. Then
// it builds a backlog while the follower is paused. It needs psql and pgbench.
//   scripts/follow-benchmark.mjs DATABASE_URL ABREAST_URL RATE...
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { loadavg } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { connect } from "../clients/js/src/node.js";

const LAUNCHER = fileURLToPath(new URL("../abreast", import.meta.url));
const [database = "", url = "", ...rates] = process.argv.slice(2);
const SECONDS = 10;
const MOVE = `\\set truck random(1, 100000)
\\set depot random(1, 1000)
UPDATE trucks SET km = km + 1, depot_id = :depot WHERE id = :truck;\n`;
// A probe takes its time before it commits, so the latency includes PostgreSQL's own commit.
const PROBE = "INSERT INTO probes (at) VALUES (extract(epoch FROM clock_timestamp()) * 1000)";

/** @param {string} statements */
const sql = (statements) =>
  execFileSync("psql", [database, "-qtAc", statements], { encoding: "utf8" }).trim();

/**
 * Returns the number of transactions.
 * @param {string} script
 * @param {number} clients
 * @param {number} rate
 */
async function pgbench(script, clients, rate) {
  const options = `-n -M prepared -f - -c ${clients} -j ${Math.min(clients, 4)} -T ${SECONDS}`;
  const child = spawn("pgbench", [...options.split(" "), ...(rate ? [`-R${rate}`] : []), database]);
  child.stdin.end(script);
  const printed = (await child.stdout.toArray()).join("");
  return Number(/actually processed: (\d+)/.exec(printed)?.[1]);
}

sql(`CREATE TABLE depots (id int PRIMARY KEY);
  CREATE TABLE trucks (id int PRIMARY KEY, km int, plate text, depot_id int REFERENCES depots);
  CREATE TABLE probes (id serial PRIMARY KEY, at float8);
  INSERT INTO depots SELECT generate_series(1, 1000);
  INSERT INTO trucks SELECT n, 0, 'B-' || n, 1 + n % 1000 FROM generate_series(1, 100000) n`);
const follower = spawn(LAUNCHER, ["follow", database, "--url", url], {
  stdio: ["ignore", "inherit", "inherit"],
});
const client = connect([url]);
/** @type {number[]} */
let latencies = [];
let newest = 0;
const query = "MATCH (p:probes) RETURN p.id, p.at ORDER BY p.id DESC LIMIT 1000";
client.watch({ probes: { query } }, (state) => {
  const now = performance.timeOrigin + performance.now();
  const rows = state.members.probes?.rows ?? [];
  for (const [id, at] of rows) if (Number(id) > newest) latencies.push(now - Number(at));
  newest = Number(rows[0]?.[0] ?? 0);
});

async function catchUp() {
  const last = Number(sql(`${PROBE} RETURNING id`));
  while (newest < last && follower.exitCode === null) await sleep(1);
}

await catchUp();
await pgbench(MOVE, 16, 0);
for (const rate of rates.map(Number)) {
  await catchUp();
  latencies = [];
  const [moves] = await Promise.all([pgbench(MOVE, 16, rate), pgbench(PROBE, 1, 200)]);
  await catchUp();
  latencies.sort((a, b) => a - b);
  const [p50, p99] = [0.5, 0.99].map((q) =>
    latencies[Math.floor(q * latencies.length)]?.toFixed(1),
  );
  console.log(`${moves / SECONDS}/s: p50 ${p50} ms, p99 ${p99} ms, at load ${loadavg()[0]}`);
}

follower.kill("SIGSTOP");
const backlog = await pgbench(MOVE, 16, 0);
const start = performance.now();
follower.kill("SIGCONT");
await catchUp();
const perSecond = Math.round((1000 * backlog) / (performance.now() - start));
console.log(`a backlog of ${backlog}: ${perSecond}/s, at load ${loadavg()[0]}`);

client.close();
follower.kill();
await once(follower, "exit");
execFileSync(LAUNCHER, ["follow", database, "--drop"]);
