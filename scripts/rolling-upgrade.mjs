#!/usr/bin/env node
// Upgrades three voters and two replicas from the last release to this one, a node at a time and
// under load, and checks that nothing is lost. On the way, each release copies a checkpoint from
// the other, and each leads the other. This release's archive and backup run throughout, since the
// manual has them upgraded first. It uses 15 ports from PORT, and takes about two minutes.
//   scripts/rolling-upgrade.mjs [OLD_LAUNCHER [PORT [NEW_LAUNCHER]]]
import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { connect } from "../clients/js/src/node.js";
import { OWN_LAUNCHER, start } from "./local-cluster.mjs";

const lastRelease = () =>
  execFileSync(join(import.meta.dirname, "build-release"), { encoding: "utf8" }).trim();
const [oldLauncher = lastRelease(), port = "17400", newLauncher = OWN_LAUNCHER] =
  process.argv.slice(2);
const WRITERS = 16;
const TIMEOUT_MS = 90_000;
const COUNT = "MERGE (t:Total {id: $writer}) SET t.n = coalesce(t.n, 0) + 1";

/** @typedef {{ ready: boolean, role: string, revision: number, feature_level: number }} Status */

/**
 * @param {string} what
 * @param {() => Promise<unknown> | unknown} condition
 */
async function until(what, condition) {
  const end = Date.now() + TIMEOUT_MS;
  while (!(await condition())) {
    assert(Date.now() < end, `waited in vain for ${what}`);
    await sleep(100);
  }
}

/** @param {number} index */
const addressOf = (index) => `127.0.0.1:${Number(port) + 3 * index}`;

class Node {
  launcher = oldLauncher;
  /** @type {ReturnType<typeof start> | undefined} */
  #process;

  /** @param {string} folder @param {number} index */
  constructor(folder, index) {
    this.address = addressOf(index);
    this.url = `http://${this.address}`;
    this.data = join(folder, `node${index}`);
  }

  /** @returns {Promise<Status | undefined>} */
  async status() {
    const answer = fetch(`${this.url}/v1/status`, { signal: AbortSignal.timeout(3000) });
    return answer.then((response) => response.json()).catch(() => undefined);
  }

  log() {
    return readFileSync(`${this.data}.log`, "utf8");
  }

  async start() {
    const voters = [0, 1, 2].map(addressOf).join();
    const options = ["--data", this.data, "--listen", this.address, "--voters", voters];
    const defaults = { ABREAST_JAVA_OPTS: "-Xmx768m" };
    this.#process = start([this.launcher, "node", ...options], defaults, `${this.data}.log`);
    await until(`${this.address} to be ready`, async () => (await this.status())?.ready);
  }

  /** @param {NodeJS.Signals} signal */
  async stop(signal) {
    await this.#process?.stop(signal);
  }

  /** Restarts the node under load, on its own folder or an empty one. */
  async restart({ launcher = this.launcher, empty = false } = {}) {
    const release = launcher === oldLauncher ? "old" : "new";
    console.log(`${this.address} restarts on the ${release} release${empty ? ", empty" : ""}`);
    await this.stop("SIGTERM");
    if (empty) rmSync(this.data, { recursive: true });
    this.launcher = launcher;
    await this.start();
    await sleep(1500);
  }
}

/** Writers that keep one vertex for each commit, and a console that checks what they keep equal. */
class Load {
  /** @type {Map<number, number>} The revision of each acknowledged commit, by its number. */
  acknowledged = new Map();
  /** @type {string[]} */
  violations = [];
  #sent = 0;
  #running = true;
  #watched = 0;

  /** @param {string[]} urls */
  constructor(urls) {
    this.clients = urls.map((_, i) => connect([...urls.slice(i), ...urls.slice(0, i)]));
    const members = {
      counted: { query: "MATCH (c:Commit) RETURN count(c)" },
      added: { query: "MATCH (t:Total) RETURN sum(t.n)" },
    };
    for (const client of this.clients) {
      let last = 0;
      client.watch(members, ({ revision, members: { counted, added } }) => {
        if (revision < last || counted.rows[0][0] !== added.rows[0][0]) {
          this.violations.push(`after ${last}, ${revision} has ${counted.rows} and ${added.rows}`);
        }
        last = revision;
        this.#watched = Math.max(this.#watched, revision);
      });
    }
    this.writers = Array.from({ length: WRITERS }, (_, writer) => this.#write(writer));
  }

  /** @param {number} writer */
  async #write(writer) {
    const client = this.clients[writer % this.clients.length];
    while (this.#running) {
      const number = ++this.#sent;
      const [commit, total] = [
        ["Commit", number],
        ["Total", writer],
      ];
      // The text fills the log, so that checkpoints are written often.
      const text = String(number).padEnd(4000, "é");
      const changes = [
        { put: commit },
        number % 2 === 0 ? { put: total, add: { n: 1 } } : { cypher: COUNT, params: { writer } },
        { link: [commit, "IN", total, `key${number % 3}`], set: { number } },
        { put: ["Note", number % 500], set: { text } },
        { link: [["Note", number % 500], "ABOUT", commit] },
        { delete: ["Note", (number + 250) % 500] },
      ];
      await client.commit({ if: [{ absent: commit }], do: changes }).then(
        ({ revision }) => this.acknowledged.set(number, revision),
        (error) => this.violations.push(`commit ${number}: ${error.code}: ${error.message}`),
      );
      await sleep(2);
    }
  }

  async stop() {
    this.#running = false;
    await Promise.all(this.writers);
    const { size } = this.acknowledged;
    await until("the consoles", () => this.#watched >= size).finally(() => {
      for (const client of this.clients) client.close();
    });
  }
}

/** @param {Node[]} nodes */
async function levelsOf(nodes) {
  return Promise.all(nodes.map(async (node) => (await node.status())?.feature_level));
}

/**
 * Commits through one node, and returns the refusal's code, if any.
 * @param {Node} node
 * @returns {Promise<string | undefined>}
 */
async function commitDate(node) {
  const body = JSON.stringify({ do: [{ put: ["Day", 1], set: { on: { $date: "2027-01-05" } } }] });
  return (await (await fetch(`${node.url}/v1/commit`, { method: "POST", body })).json()).code;
}

/** @param {Node[]} voters @param {string} launcher */
async function handLeadTo(voters, launcher) {
  await until("a leader of the right release", async () => {
    const statuses = await Promise.all(voters.map((voter) => voter.status()));
    const leader = voters[statuses.findIndex((status) => status?.role === "leader")];
    if (leader && leader.launcher !== launcher) await leader.restart();
    return leader?.launcher === launcher;
  });
}

/** @param {Node[]} nodes */
async function upgrade(nodes) {
  const voters = nodes.slice(0, 3);
  const [first, second, third, replica, straggler] = nodes;
  await until("a checkpoint on each voter", () =>
    voters.every((voter) => voter.log().match(/Wrote an? /g)?.length >= 2),
  );
  await replica.restart({ launcher: newLauncher });
  await first.restart({ launcher: newLauncher });
  await handLeadTo(voters, oldLauncher);
  await first.restart({ empty: true });
  const [before] = await levelsOf([first]);

  assert.equal(await commitDate(replica), undefined);
  await second.restart({ launcher: newLauncher });
  await handLeadTo(voters, newLauncher);
  await third.restart({ empty: true });
  await straggler.restart({ empty: true });
  assert.equal(await commitDate(replica), undefined);
  assert.deepEqual(await levelsOf([first]), [before]);
  await third.restart({ launcher: newLauncher });
  await until("the level to rise", async () =>
    (await levelsOf([...voters, replica])).every((level) => level > before),
  );
  assert.equal(await commitDate(replica), undefined);
  await until("the old replica to say why it stops", () => /has format/.test(straggler.log()));
  await straggler.restart({ launcher: newLauncher });
}

/** @param {Node[]} nodes @param {Load} load */
async function check(nodes, { acknowledged, violations }) {
  assert.deepEqual(violations, []);
  assert.equal(new Set(acknowledged.values()).size, acknowledged.size, "a revision was repeated");
  const exports = new Set();
  for (const node of nodes) {
    const file = `${node.data}.jsonl`;
    const { status } = spawnSync(newLauncher, ["export", file, "--url", node.url]);
    assert.equal(status, 0, `could not export from ${node.address}`);
    // Each node exports in an order of its own.
    const changes = readFileSync(file, "utf8")
      .trim()
      .split("\n")
      .flatMap((line) => JSON.parse(line).do);
    exports.add(
      changes
        .map((change) => JSON.stringify(change))
        .sort()
        .join(),
    );
    const client = connect(node.url, { followHints: false });
    const { members } = await client.query({
      ids: { query: "MATCH (c:Commit) RETURN count(c), max(c.id)" },
      added: { query: "MATCH (t:Total) RETURN sum(t.n)" },
    });
    client.close();
    assert.deepEqual(
      [...members.ids.rows[0], ...members.added.rows[0]],
      Array(3).fill(acknowledged.size),
    );
  }
  assert.equal(exports.size, 1, "the nodes hold different graphs");
}

/** Runs a command of the new release, which must succeed. @param {string[]} args */
function command(...args) {
  const { status, stdout, stderr } = spawnSync(newLauncher, args, { encoding: "utf8" });
  assert.equal(status, 0, stdout + stderr);
  return stdout;
}

// A launcher in a checkout builds it first.
for (const launcher of [oldLauncher, newLauncher]) {
  assert.equal(spawnSync(launcher, ["--version"], { stdio: "inherit" }).status, 0);
}
const folder = mkdtempSync(join(tmpdir(), "abreast-upgrade-"));
const nodes = [0, 1, 2, 3, 4].map((index) => new Node(folder, index));
const past = join(folder, "past");
const urls = ["--url", nodes.map((node) => node.url).join()];
/** @type {ReturnType<typeof start> | undefined} */
let archive;
try {
  await Promise.all(nodes.map((node) => node.start()));
  command("backup", join(folder, "before.abreast"), ...urls);
  const heap = { ABREAST_JAVA_OPTS: "-Xmx256m" };
  archive = start([newLauncher, "archive", past, ...urls], heap, `${past}.log`);
  await until("the archive", () => /up to date/.test(readFileSync(`${past}.log`, "utf8")));
  const load = new Load(nodes.map((node) => node.url));
  await upgrade(nodes);
  await load.stop();
  await check(nodes, load);
  command("backup", join(folder, "after.abreast"), ...urls);
  // The check fails if the archive has a gap.
  const last = [...load.acknowledged.values()].reduce((a, b) => Math.max(a, b));
  await until("the archive to hold every commit", () =>
    [...command("archive", past, "--check").matchAll(/revision ([\d,]+)/g)].some(
      ([, revision]) => Number(revision.replaceAll(",", "")) >= last,
    ),
  );
  console.log("Every node is killed, and starts from its files of both levels");
  await Promise.all(nodes.map((node) => node.stop("SIGKILL")));
  await Promise.all(nodes.map((node) => node.start()));
  await check(nodes, load);
  console.log(`All ${load.acknowledged.size} commits applied once, and are on every node.`);
} catch (failure) {
  console.error(failure, `\nThe nodes' folders and logs are in ${folder}`);
  process.exitCode = 1;
}
await archive?.stop("SIGKILL");
await Promise.all(nodes.map((node) => node.stop("SIGKILL")));
if (!process.exitCode) rmSync(folder, { recursive: true });
process.exit();
