#!/usr/bin/env node
// Checks that memory stays level on three voters and a replica, while nothing that they are given
// comes twice: ids, labels, edge types, property names, record sizes, writers, query texts and
// connections are all ever new. It uses 12 ports from PORT, and exits with 1 if anything grows.
//   scripts/soak.mjs [MINUTES [PORT [LAUNCHER]]]
import { execFile } from "node:child_process";
import { randomInt, randomUUID } from "node:crypto";
import { mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { connect } from "../clients/js/src/node.js";
import { OWN_LAUNCHER, startCluster } from "./local-cluster.mjs";

const [minutes = "30", port = "17400", launcher = OWN_LAUNCHER] = process.argv.slice(2);
const COMMITS_A_SECOND = 1000;
const LIVE_PARCELS = 30_000;
const DEPOTS = 200;
const CONSOLES = 100;
const SAMPLES = 60;
const MIB = 1 << 20;
/** What a node may keep for the name of a writer, which lasts a day. */
const WRITER_BYTES = 160;

/** How far each figure's low point may rise from the run's middle third to its last. */
const SLACK = { residentMiB: 48, heapMiB: 2, graphMiB: 4, diskMiB: 128, files: 20, threads: 8 };

/** @typedef {import("./local-cluster.mjs").Node} Node */
/** @typedef {Record<keyof typeof SLACK | "writers", number>} Sample */
/** @typedef {ReturnType<typeof connect>} Client */

const run = promisify(execFile);

/** The commit that makes parcel `n`, resizes an older one, and deletes the oldest. @param {number} n */
function commitOf(n) {
  /** @param {number} k Every tenth parcel has a label, a type and a property of its own. */
  const parcel = (k) => [k % 10 ? "Parcel" : `Parcel${k}`, k % 2 ? k : `parcel-${k}`];
  const own = n % 10 ? "" : n;
  const depot = ["Depot", n % DEPOTS];
  // The usual size sweeps from 0 to 1,000 bytes about once a minute, and a few are far larger.
  const size = randomInt(500) ? randomInt(1 + (Math.floor(n / 30) % 2000)) : randomInt(50_000);
  return {
    do: [
      { put: depot, add: { seen: 1 } },
      { put: parcel(n), set: { kg: randomInt(1000), zone: `z${n >> 5}`, [`tag${own}`]: n } },
      { link: [parcel(n), `AT${own}`, depot, n % 3 ? "" : `key${n}`], set: { since: n } },
      { link: [parcel(n), "AFTER", parcel(n - 1)], if_exists: true },
      { put: parcel(n - randomInt(LIVE_PARCELS)), if_exists: true, set: { log: "x".repeat(size) } },
      { delete: parcel(n - LIVE_PARCELS) },
    ],
  };
}

/** A query whose text and shape have never been seen. @param {number} newest The last parcel made. */
function newQuery(newest) {
  const as = `c${randomUUID().slice(0, 8)}`;
  const depot = `(d:Depot {id: ${randomInt(DEPOTS)}})`;
  const kg = randomInt(990);
  const own = newest - (newest % 10);
  const texts = [
    `MATCH ${depot}<-[:AT]-(p) WHERE p.kg > ${kg} RETURN p.id AS ${as} ORDER BY p.kg LIMIT 9`,
    `MATCH ${depot}<-[e]-(p) RETURN count(p) AS ${as}, max(e.since)`,
    `MATCH (p:Parcel {zone: 'z${(newest >> 5) + randomInt(50)}'}) RETURN p.id, p.kg AS ${as}`,
    `MATCH (p:Parcel) WHERE p.kg >= ${kg} AND p.kg < ${kg + 2} RETURN count(*) AS ${as}`,
    `MATCH (p:Parcel${own + 1000})-[:AT${own + 1000}]->(d) RETURN p.tag${own + 1000}, d.id AS ${as}`,
    `MATCH (p:Parcel {id: ${newest | 1}})-[:AFTER*1..4]->(q) RETURN q.id AS ${as}, q.${as}`,
    `MATCH ${depot} WHERE d.${as} IS NULL AND timestamp() > ${Date.now() + 2000} RETURN d.id`,
    `MATCH (d:Depot) RETURN d.id AS ${as} ORDER BY d.id DESC LIMIT ${1 + randomInt(20)}`,
  ];
  return { query: texts[randomInt(texts.length)] };
}

/** Writers and consoles that come and go. */
class Load {
  counts = { commits: 0, consoles: 0, states: 0, failures: 0 };
  #sent = 0;
  #running = true;

  /** @param {string[]} urls */
  constructor(urls) {
    this.urls = urls;
    const visitors = Array.from({ length: CONSOLES }, () => this.#repeat((c) => this.#visit(c)));
    this.lanes = [this.#repeat((client) => this.#write(client)), ...visitors];
  }

  /** @param {(client: Client) => Promise<void>} life What a client does before the next comes. */
  async #repeat(life) {
    while (this.#running) {
      const client = connect(this.urls[randomInt(this.urls.length)], { followHints: false });
      await life(client).catch(this.#fail);
      client.close();
    }
  }

  /** @param {Error} error */
  #fail = (error) => {
    if (++this.counts.failures <= 20) console.log(`failed: ${error.message}`);
  };

  /** @param {Client} client */
  async #write(client) {
    const answers = [];
    const start = performance.now();
    for (let i = 0; i < 5 * COMMITS_A_SECOND; i++) {
      const early = start + (1000 * i) / COMMITS_A_SECOND - performance.now();
      if (early > 10) await sleep(early);
      answers.push(client.commit(commitOf(++this.#sent)).catch(this.#fail));
    }
    this.counts.commits += (await Promise.all(answers)).length;
  }

  /** @param {Client} client */
  async #visit(client) {
    const query = () => newQuery(this.#sent);
    const group = client.watch({ a: query(), b: query() }, () => this.counts.states++, this.#fail);
    if (!randomInt(50)) client.changes((await group.sync()).revision, () => {}, this.#fail);
    await sleep(randomInt(8000));
    await group.modify({ set: { [randomUUID()]: query() }, drop: ["a"] });
    await client.query({ read: query() });
    await client.query({ faulty: { query: `MATCH (${randomUUID()}` } }).catch(() => {});
    const id = `'${randomUUID()}'`;
    await client.commit({
      if: [{ none: `MATCH (v:Visit {id: ${id}}) RETURN v` }],
      do: [{ cypher: `CREATE (v:Visit {id: ${id}}) RETURN v.id` }],
    });
    await sleep(randomInt(8000));
    await client.commit({ do: [{ cypher: `MATCH (v:Visit {id: ${id}}) DELETE v` }] });
    this.counts.consoles++;
  }

  async stop() {
    this.#running = false;
    await Promise.all(this.lanes);
  }
}

/**
 * Counting the heap's objects collects it first. The counts are kept in `histogram`.
 * @param {Node} node
 * @param {string} histogram
 * @returns {Promise<Sample>}
 */
async function sample({ url, pid, data }, histogram) {
  const jcmd = join((await run("readlink", [`/proc/${pid}/exe`])).stdout, "../jcmd");
  const objects = (await run(jcmd, [String(pid), "GC.class_histogram"])).stdout;
  writeFileSync(histogram, objects);
  const metrics = await (await fetch(`${url}/metrics`)).text();
  const status = readFileSync(`/proc/${pid}/status`, "utf8");
  // A file that goes while du counts makes it fail, though it prints the sum.
  const disk = await run("du", ["-sm", data]).catch((error) => error);
  /** @param {string} text @param {string} name */
  const figure = (text, name) => Number(new RegExp(`^${name}\\s+(\\S+)`, "m").exec(text)?.[1]);
  return {
    residentMiB: figure(status, "VmRSS:") / 1024,
    heapMiB: figure(objects, "Total\\s+\\d+") / MIB,
    graphMiB: figure(metrics, "abreast_graph_bytes") / MIB,
    diskMiB: Number.parseInt(disk.stdout, 10),
    files: readdirSync(`/proc/${pid}/fd`).length,
    threads: figure(status, "Threads:"),
    writers: figure(metrics, "abreast_writers"),
  };
}

/**
 * Prints a node's figures, and returns whether their low points are level.
 * @param {string} name
 * @param {Sample[]} samples
 */
function judge(name, samples) {
  /** @param {keyof Sample} figure */
  const ranges = (figure) =>
    [1, 2].map((third) => {
      const part = samples.slice((third * SAMPLES) / 3, ((third + 1) * SAMPLES) / 3);
      const values = part.map((sample) => sample[figure]);
      return { low: Math.min(...values), high: Math.max(...values) };
    });
  const [fewer, more] = ranges("writers");
  const writersMiB = ((more.low - fewer.low) * WRITER_BYTES) / MIB;
  let isLevel = true;
  for (const [figure, slack] of Object.entries(SLACK)) {
    const [middle, last] = ranges(/** @type {keyof Sample} */ (figure));
    const allowed = slack + (figure === "graphMiB" ? writersMiB : 0);
    const grows = !(last.low - middle.low <= allowed);
    isLevel &&= !grows;
    const spans = [middle, last].map(({ low, high }) => `${low.toFixed(0)} to ${high.toFixed(0)}`);
    console.log(`${name} ${figure}: ${spans.join(", then ")}: ${grows ? "GROWS" : "level"}`);
  }
  return isLevel;
}

const folder = mkdtempSync(join(tmpdir(), "abreast-soak-"));
console.log(`The nodes' logs and histograms are in ${folder}`);
const options = ["--replicas", "1", "--port", port];
const { nodes, stop } = await startCluster(launcher, folder, options, {
  ABREAST_JAVA_OPTS: "-Xmx512m",
});
const load = new Load(nodes.map((node) => node.url));
const samples = nodes.map(() => /** @type {Sample[]} */ ([]));
const start = performance.now();
for (let round = 1; round <= SAMPLES; round++) {
  const minute = (Number(minutes) * round) / SAMPLES;
  await sleep(Math.max(0, start + minute * 60_000 - performance.now()));
  for (const [i, node] of nodes.entries()) {
    const taken = await sample(node, join(folder, `${node.name}-${round}.histogram`));
    samples[i].push(taken);
    const figures = Object.entries(taken).map(([name, value]) => `${name} ${+value.toFixed(1)}`);
    console.log(`minute ${minute.toFixed(1)}, ${node.name}: ${figures.join(", ")}`);
  }
}
await load.stop();
console.log(load.counts);
const verdicts = nodes.map((node, i) => judge(node.name, samples[i]));
await stop();
if (verdicts.includes(false) || load.counts.failures) process.exitCode = 1;
else rmSync(folder, { recursive: true });
