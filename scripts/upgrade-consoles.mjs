#!/usr/bin/env node
// Upgrades three voters and a replica from release 0.9.3 by the steps in docs/upgrading.md, while
// two carriers' consoles watch and write through every node. Each push must be exact at its
// revision, and no console may meet an error. It uses 12 ports from PORT, and takes about a minute.
//   scripts/upgrade-consoles.mjs OLD_LAUNCHER [PORT [NEW_LAUNCHER]]
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { createHash } from "node:crypto";
import { mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { connect } from "../clients/js/src/node.js";
import { OWN_LAUNCHER, start } from "./local-cluster.mjs";

const [oldLauncher, port = "17500", newLauncher = OWN_LAUNCHER] = process.argv.slice(2);
assert(oldLauncher, "usage: scripts/upgrade-consoles.mjs OLD_LAUNCHER [PORT [NEW_LAUNCHER]]");
const TIMEOUT_MS = 120_000;
const CARRIERS = ["bolt", "dash"];
const folder = mkdtempSync(join(tmpdir(), "abreast-upgrade-"));
const [secret, upgradeFile] = [join(folder, "secret"), join(folder, "upgrade.json")];

/** The proposal gives Load a policy, marks `parked`, `park` and `depots`, and restates `crews`. */
const DEFINITIONS = {
  mine: { query: "MATCH (l:Load {carrier: $auth.carrier}) RETURN l.id ORDER BY l.id" },
  add: { console: true, do: [{ cypher: "CREATE (:Load {id: $id, carrier: $auth.carrier})" }] },
  parked: {
    query: "MATCH (:User {id: $auth.sub})-[:OWNS]->(b:Bay) RETURN b.id ORDER BY b.id",
  },
  park: {
    console: true,
    if: [{ none: "MATCH (b:Bay {id: $id}) RETURN b" }],
    do: [{ cypher: "MATCH (u:User {id: $auth.sub}) CREATE (u)-[:OWNS]->(:Bay {id: $id})" }],
  },
  depots: { query: "MATCH (d:Depot) RETURN d.id" },
  crews: { type: "DRIVES", visible: "this.carrier = $auth.carrier" },
  patch: {
    console: true,
    do: [{ cypher: "MATCH (l:Load {id: $id, carrier: $auth.carrier}) SET l += $patch" }],
  },
};

/** @param {string} what @param {() => Promise<unknown> | unknown} condition */
async function until(what, condition) {
  const end = Date.now() + TIMEOUT_MS;
  while (!(await condition())) {
    assert(Date.now() < end, `waited in vain for ${what}; the logs are in ${folder}`);
    await sleep(50);
  }
}

/**
 * @param {string} launcher
 * @param {string[]} args
 * @returns {Promise<{ code: unknown, text: string }>}
 */
function run(launcher, ...args) {
  return new Promise((resolve) => {
    execFile(launcher, args, { timeout: TIMEOUT_MS }, (error, out, err) =>
      resolve({ code: error ? error.code : 0, text: out + err }),
    );
  });
}

/** @param {string} role @param {string} subject */
async function tokenFor(role, subject) {
  const claims = ["--role", role, "--subject", subject, "--claim", `carrier=${subject}`];
  return (await run(newLauncher, "token", "--secret-file", secret, ...claims)).text.trim();
}

writeFileSync(secret, "0f5c1d7e9a3b48c2a6e1f0d4b7c8e912");
const admin = await tokenFor("admin", "root");
const tokens = await Promise.all(CARRIERS.map((carrier) => tokenFor("console", carrier)));

/** @param {number} index */
const addressOf = (index) => `127.0.0.1:${Number(port) + 3 * index}`;

class Node {
  /** @type {ReturnType<typeof start> | undefined} */
  #process;

  /** @param {number} index */
  constructor(index) {
    this.url = `http://${addressOf(index)}`;
    this.data = join(folder, `node${index}`);
    this.options = [
      ...["node", "--data", this.data, "--listen", addressOf(index), "--secret-file", secret],
      ...["--voters", [0, 1, 2].map(addressOf).join()],
    ];
  }

  /** @param {string} path @param {string} token @param {unknown} [body] */
  async ask(path, token, body) {
    const response = await fetch(this.url + path, {
      method: body === undefined ? "GET" : "POST",
      body: JSON.stringify(body),
      headers: { authorization: `Bearer ${token}` },
      signal: AbortSignal.timeout(TIMEOUT_MS),
    });
    return response.json();
  }

  /** Sends an admin's commit or definitions, which must apply. @param {string} path @param {unknown} body */
  async change(path, body) {
    const answer = await this.ask(path, admin, body);
    assert(answer.revision, JSON.stringify(answer));
  }

  status() {
    return this.ask("/v1/status", admin).catch(() => ({}));
  }

  /** The code that the first carrier's console gets for a named query. @param {string} name */
  async codeOf(name) {
    const answer = await this.ask("/v1/query", tokens[0], { members: { m: { name } } });
    return answer.code ?? "ok";
  }

  /** @param {string} launcher */
  async start(launcher) {
    const file = launcher === oldLauncher ? [] : ["--upgrade", upgradeFile];
    const defaults = { ABREAST_JAVA_OPTS: "-Xmx512m" };
    this.#process = start([launcher, ...this.options, ...file], defaults, `${this.data}.log`);
    await until(`${this.url} to be ready`, async () => (await this.status()).ready);
  }

  /** @param {NodeJS.Signals} [signal] */
  async stop(signal) {
    await this.#process?.stop(signal);
  }

  /** A digest of the name and content of each file in its folder. */
  files() {
    const digest = createHash("sha256");
    for (const entry of readdirSync(this.data, { recursive: true, withFileTypes: true })) {
      const path = join(entry.parentPath, entry.name);
      digest.update(path).update(entry.isFile() ? readFileSync(path) : "");
    }
    return digest.digest("hex");
  }
}

/** One carrier's console, which keeps to one node, and writes through it or the next ones. */
class Console {
  static #lastId = 0;
  /** @type {{ name: string, id: number, revision: number }[]} */
  writes = [];
  /** @type {{ revision: number, add: unknown[], park: unknown[] }[]} */
  pushes = [];
  /** @type {string[]} */
  errors = [];
  #running = true;

  /** @param {number} carrier @param {string[]} urls */
  constructor(carrier, urls) {
    this.carrier = carrier;
    const options = { token: tokens[carrier], followHints: false, timeoutMs: TIMEOUT_MS };
    this.watcher = connect(urls[0], options);
    this.writer = connect(urls, options);
    this.watcher.watch(
      { add: { name: "mine" }, park: { name: "parked" } },
      ({ revision, members: { add, park } }) =>
        this.pushes.push({ revision, add: add.rows.flat(), park: park.rows.flat() }),
      (error) => this.errors.push(`the group on ${urls[0]}: ${error.code}: ${error.message}`),
    );
    this.writing = this.#write(urls[0]);
  }

  /** @param {string} url */
  async #write(url) {
    while (this.#running) {
      const id = ++Console.#lastId;
      const name = this.writes.length % 2 === 0 ? "add" : "park";
      await this.writer.commit({ name, params: { id } }).then(
        ({ revision }) => this.writes.push({ name, id, revision }),
        (error) => this.errors.push(`${name} through ${url}: ${error.code}: ${error.message}`),
      );
      await sleep(400);
    }
  }

  async stopWriting() {
    this.#running = false;
    await this.writing;
    this.writer.close();
  }
}

/** Waits until every console has written, and has been pushed its write. @param {Console[]} all */
async function awaitProgress(all) {
  const wanted = all.map((each) => each.writes.length + 2);
  await until("each console's writes and pushes", () => {
    assert.deepEqual(
      all.flatMap((each) => each.errors),
      [],
    );
    return all.every(
      (each, i) => (each.pushes.at(-1)?.revision ?? 0) >= each.writes[wanted[i]]?.revision,
    );
  });
}

/** @param {Console[]} all */
function checkPushes(all) {
  for (const { carrier, pushes } of all) {
    const writes = all.filter((each) => each.carrier === carrier).flatMap((each) => each.writes);
    writes.sort((a, b) => a.id - b.id);
    for (const { revision, ...rows } of pushes) {
      /** @param {string} name */
      const idsOf = (name) =>
        writes
          .filter((each) => each.name === name && each.revision <= revision)
          .map(({ id }) => id);
      assert.deepEqual(rows, { add: idsOf("add"), park: idsOf("park") }, `revision ${revision}`);
    }
  }
}

/** Without the file the new release leaves the folder to the old one. @param {Node} node */
async function checkRefusal(node) {
  await node.stop("SIGKILL");
  const before = node.files();
  const { code, text } = await run(newLauncher, ...node.options);
  assert.equal(code, 1, text);
  assert.match(text, /abreast define --check --from \S+ --upgrade/);
  assert.equal(node.files(), before);
  await node.start(oldLauncher);
}

/** @param {Node[]} nodes @param {Console[]} consoles */
async function upgrade(nodes, consoles) {
  const replica = nodes[3];
  await Promise.all([checkRefusal(replica), writeFile(nodes[0])]);
  await checkRefusal(nodes[2]);
  const changed = { depots: { query: "MATCH (d:Depot) RETURN d.id, d.code" } };
  await nodes[0].change("/v1/definitions", changed);
  const stored = await nodes[0].ask("/v1/definitions", admin);

  // The leader goes last, so the others first run under the old release's.
  const roles = await Promise.all(nodes.map(async (node) => (await node.status()).role));
  const leader = nodes[roles.indexOf("leader")];
  for (const node of nodes.filter((each) => each !== leader).reverse()) {
    console.log(`Upgrading ${node.url}`);
    await node.stop();
    await node.start(newLauncher);
    await awaitProgress(consoles);
    assert.equal((await node.status()).feature_level, 10);
    assert.deepEqual(await node.ask("/v1/definitions", admin), stored);
    assert.equal(await node.codeOf("depots"), "forbidden");
  }
  console.log(`Killing and upgrading the leader, ${leader.url}`);
  await leader.stop("SIGKILL");
  await awaitProgress(consoles.filter((_, i) => nodes[i >> 1] !== leader));
  await leader.start(newLauncher);
  await until("the commit", async () => (await replica.ask("/v1/definitions", admin)).Load);
  await awaitProgress(consoles);
}

/** @param {Node} node */
async function writeFile(node) {
  const options = ["--check", "--upgrade", upgradeFile, "--url", node.url, "--token", admin];
  const { code, text } = await run(newLauncher, "define", ...options);
  assert.equal(code, 0, text);
}

/** @param {Node[]} nodes @param {Console[]} consoles */
async function checkOutcome(nodes, consoles) {
  const stored = await nodes[0].ask("/v1/definitions", admin);
  assert.deepEqual(
    Object.keys(stored).filter((name) => stored[name].sees === "all"),
    ["park", "parked"],
  );
  assert.deepEqual([stored.Load.writable, stored.crews.writable], ["visible", "visible"]);
  const logs = nodes.map((node) => readFileSync(`${node.data}.log`, "utf8")).join();
  assert.equal(logs.match(/Committed the upgrade file/g)?.length, 1);
  const params = { id: consoles[0].writes[0].id, patch: { carrier: CARRIERS[1] } };
  const handover = await nodes[0].ask("/v1/commit", tokens[0], { name: "patch", params });
  assert.equal(handover.code, "forbidden", JSON.stringify(handover));

  console.log("Restarting with the file, after a change that it would undo");
  const change = {
    ...{ Load: null, mine: null, add: null, patch: null, parked: DEFINITIONS.parked },
    users: { label: "User", visible: true },
    owning: { type: "OWNS", visible: true },
    bays: { label: "Bay", visible: false },
  };
  await nodes[0].change("/v1/definitions?force=true", change);
  const later = await nodes[0].ask("/v1/definitions", admin);
  await Promise.all(nodes.map((node) => node.stop("SIGKILL")));
  await Promise.all(nodes.map((node) => node.start(newLauncher)));
  for (const node of nodes) {
    assert.deepEqual(await node.ask("/v1/definitions", admin), later);
    const answer = await node.ask("/v1/query", tokens[0], { members: { m: { name: "parked" } } });
    assert.deepEqual(answer.members.m.rows, []);
  }
}

const nodes = [0, 1, 2, 3].map((index) => new Node(index));
await Promise.all(nodes.map((node) => node.start(oldLauncher)));
const users = CARRIERS.map((carrier) => ({ put: ["User", carrier] }));
await nodes[0].change("/v1/commit", { do: users });
await nodes[0].change("/v1/definitions", DEFINITIONS);
const urls = nodes.map((node) => node.url);
const consoles = nodes.flatMap((_, i) =>
  CARRIERS.map((_, carrier) => new Console(carrier, [...urls.slice(i), ...urls.slice(0, i)])),
);
await awaitProgress(consoles);
await upgrade(nodes, consoles);
await Promise.all(consoles.map((each) => each.stopWriting()));
for (const each of consoles) each.watcher.close();
assert.deepEqual(
  consoles.flatMap((each) => each.errors),
  [],
);
checkPushes(consoles);
await checkOutcome(nodes, consoles);
await Promise.all(nodes.map((node) => node.stop("SIGKILL")));
rmSync(folder, { recursive: true });
const count = (/** @type {"writes" | "pushes"} */ kind) =>
  consoles.flatMap((each) => each[kind]).length;
console.log(
  `The upgrade held, with ${count("writes")} writes and ${count("pushes")} exact pushes.`,
);
