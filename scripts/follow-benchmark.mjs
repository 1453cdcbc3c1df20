#!/usr/bin/env node
// Measures `abreast follow` between a PostgreSQL server and three voters, all of which it starts.
// pgbench moves trucks between depots at each RATE of transactions a second, or at 0 as fast as it
// can. Then it builds a backlog while the follower is paused. It needs Debian's postgresql, and
// `npm ci` in clients/js, and uses 10 ports from $PORT.
//   scripts/follow-benchmark.mjs RATE...
import { execFileSync, spawn, spawnSync } from "node:child_process";
import { chmodSync, mkdirSync, mkdtempSync, readdirSync, rmSync } from "node:fs";
import { loadavg, tmpdir } from "node:os";
import { join } from "node:path";
import { connect } from "../clients/js/src/node.js";
import { OWN_LAUNCHER, start, startCluster } from "./local-cluster.mjs";

const rates = process.argv.slice(2).map(Number);
const port = Number(process.env.PORT ?? 17400);
const database = `postgres://app@127.0.0.1:${port + 9}/postgres`;
const VERSIONS = "/usr/lib/postgresql";
const BIN = join(VERSIONS, readdirSync(VERSIONS).sort().at(-1) ?? "", "bin");
const SECONDS = 15;
const PROBES_A_SECOND = 200;

// One call makes several transactions, since pgbench's round trips would cost more than they do.
const MOVES_A_CALL = 10;
const SCHEMA = `
  CREATE TABLE depots (id int PRIMARY KEY);
  CREATE TABLE trucks (id int PRIMARY KEY, km int, plate text, depot_id int REFERENCES depots)
    WITH (fillfactor = 70);
  CREATE TABLE probes (id serial PRIMARY KEY, at float8);
  INSERT INTO depots SELECT generate_series(1, 1000);
  INSERT INTO trucks SELECT n, 0, 'B-' || n, 1 + n % 1000 FROM generate_series(1, 100000) n;
  CREATE PROCEDURE move() LANGUAGE plpgsql AS $$ DECLARE truck int; BEGIN
    FOR i IN 1..${MOVES_A_CALL} LOOP
      truck := 1 + floor(random() * 100000);
      UPDATE trucks SET km = km + 1, depot_id = 1 + floor(random() * 1000) WHERE id = truck;
      COMMIT;
    END LOOP; END $$;
  ANALYZE`;
// A probe takes its time before it commits, so the latency includes PostgreSQL's own commit.
const PROBE = "INSERT INTO probes (at) VALUES (extract(epoch FROM clock_timestamp()) * 1000)";

/** Its log is not synced, so that its disk doesn't set the rate. @param {string} folder */
async function startPostgres(folder) {
  const data = join(folder, "postgres");
  mkdirSync(data);
  const isRoot = process.getuid?.() === 0;
  if (isRoot) {
    chmodSync(folder, 0o755);
    execFileSync("chown", ["postgres", data]);
  }
  const user = isRoot ? ["setpriv", "--reuid=postgres", "--regid=postgres", "--init-groups"] : [];
  /** @param {string} name @param {string} options */
  const command = (name, options) => [...user, join(BIN, name), "-D", data, ...options.split(" ")];
  execFileSync("env", ["-C", data, ...command("initdb", "-U app -A trust -E UTF8 --no-sync")]);
  const settings = `--port=${port + 9} --listen_addresses=127.0.0.1 --unix_socket_directories= \
--wal_level=logical --fsync=off --shared_buffers=512MB --log_min_messages=fatal`;
  const server = start(["env", "-C", data, ...command("postgres", settings)]);
  await server.until(() => spawnSync(join(BIN, "pg_isready"), ["-d", database]).status === 0);
  return server;
}

/** @param {string} statements */
const sql = (statements) =>
  execFileSync(join(BIN, "psql"), [database, "-qtAc", statements], { encoding: "utf8" }).trim();

/**
 * Returns how often the statement ran.
 * @param {string} statement
 * @param {number} clients
 * @param {number} rate
 */
async function pgbench(statement, clients, rate) {
  const options = `-n -M prepared -f - -c ${clients} -j ${Math.min(clients, 2)} -T ${SECONDS}`;
  const pace = rate ? [`-R${rate}`] : [];
  const child = spawn(join(BIN, "pgbench"), [...options.split(" "), ...pace, database]);
  child.stdin.end(statement);
  const printed = (await child.stdout.toArray()).join("");
  return Number(/actually processed: (\d+)/.exec(printed)?.[1]);
}

/** Returns the number of transactions. @param {number} rate */
const move = async (rate) => MOVES_A_CALL * (await pgbench("CALL move()", 16, rate / MOVES_A_CALL));

const folder = mkdtempSync(join(tmpdir(), "abreast-follow-"));
const cluster = await startCluster(OWN_LAUNCHER, join(folder, "graph"), ["--port", String(port)]);
const postgres = await startPostgres(folder);
sql(SCHEMA);
const urls = cluster.nodes.map((node) => node.url);
const follower = start([OWN_LAUNCHER, "follow", database, "--url", urls.join()]);
const client = connect(urls);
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
  await follower.until(() => newest >= last);
}

/** @param {number} rate */
async function measure(rate) {
  await catchUp();
  latencies = [];
  const [moves] = await Promise.all([move(rate), pgbench(PROBE, 1, PROBES_A_SECOND)]);
  await catchUp();
  latencies.sort((a, b) => a - b);
  const [p50, p99] = [0.5, 0.99].map((q) =>
    latencies[Math.floor(q * latencies.length)]?.toFixed(1),
  );
  return `${Math.round(moves / SECONDS)}/s: p50 ${p50} ms, p99 ${p99} ms, at load ${loadavg()[0]}`;
}

for (let round = 0; round < 2; round++) console.log(`warming up, ${await measure(rates[0] ?? 0)}`);
for (const rate of rates) console.log(await measure(rate));

follower.child.kill("SIGSTOP");
const backlog = await move(0).finally(() => follower.child.kill("SIGCONT"));
const resumed = performance.now();
await catchUp();
const perSecond = Math.round((1000 * backlog) / (performance.now() - resumed));
console.log(`a backlog of ${backlog}: ${perSecond}/s, at load ${loadavg()[0]}`);

client.close();
for (const program of [follower, postgres, cluster]) await program.stop();
rmSync(folder, { recursive: true });
