// Steps that these scripts share, for the nodes of known-issues/lib/operator.js.
const harness = require("../../known-issues/lib/harness");
const operator = require("../../known-issues/lib/operator");
const { until } = require("../../known-issues/lib/nodes");
const { ready, connect, sleep, cleanups, fs, cp } = harness;
const { dir, node, cli } = operator;

/** The launcher of release 0.7.0. */
function growingLauncher() {
  if (!process.env.GROWING_LAUNCHER) throw Error("set GROWING_LAUNCHER");
  return process.env.GROWING_LAUNCHER;
}
const oldNode = (i, voters) => node(i, voters, undefined, [], growingLauncher());

/** A connection to the node, once it is ready. */
async function up(n) {
  if (!(await ready(n, 120000))) throw Error(`not ready:\n${n.tail()}`);
  return connect(n.port);
}

async function write(n, label, count) {
  const c = await up(n);
  let last;
  for (let i = 0; i < count; i++) last = await c.must([{ put: [label, i] }]);
  return last.revision;
}

/** Commits of a megabyte each, to a graph that keeps so many. */
async function writeBulk(n, count, kept) {
  const c = await up(n);
  for (let i = 0; i < count; i++)
    await c.must([{ put: ["Note", i % kept], set: { text: `${Math.random()}`.padEnd(1e6, "a") } }]);
}

const payments = async (n) => (await (await up(n)).read("MATCH (p:Payment) RETURN count(p)"))[0][0];

const addVoter = (n, via) =>
  until(
    async () => (await n.status()) && !(await cli("voters", "add", n.at, "--url", via.url)).rc,
    120000,
    "a new voter",
  );

/** Copies a stopped node's folder, and returns the function that puts the copy back. */
function snapshot(n) {
  const copy = `${dir()}/snapshot-${n.i}`;
  fs.cpSync(n.data, copy, { recursive: true });
  return () => {
    fs.rmSync(n.data, { recursive: true });
    fs.renameSync(copy, n.data);
  };
}

const keptIn = (n) => fs.readdirSync(n.data).filter((name) => /^(set-aside|before)-/.test(name));

/** How many payments a recovery of a copy of this folder serves. */
async function recoverable(folder) {
  const copy = fs.mkdtempSync(`${dir()}/copy-`);
  fs.cpSync(folder, copy, { recursive: true });
  if ((await cli("recover", "--data", copy)).rc) return 0;
  const n = node(9, [9], copy);
  const found = await payments(n);
  await n.stop();
  return found;
}

/** Mounts a file system of this size, which needs root. */
function smallDisk(mib) {
  const disk = `${dir()}/small`;
  fs.mkdirSync(disk);
  cp.execFileSync("mount", ["-t", "tmpfs", "-o", `size=${mib}m`, "tmpfs", disk]);
  cleanups.unshift(() => cp.execFileSync("umount", ["-l", disk]));
  return disk;
}

/** Compiles a library, and returns the variables that preload it. DIR is the script's folder. */
function shim(source) {
  const file = `${dir()}/shim.so`;
  const options = ["-w", "-shared", "-fPIC", `-DDIR="${dir()}"`, "-xc", "-", "-o", file];
  cp.execFileSync("gcc", options, { input: source });
  return { LD_PRELOAD: file };
}

function withEnv(variables, start) {
  Object.assign(process.env, variables);
  try {
    return start();
  } finally {
    for (const name of Object.keys(variables)) delete process.env[name];
  }
}

/** The revisions of up to three commits that a node acknowledges within 10 s of listening. */
async function tryToCommit(n) {
  const c = await until(() => connect(n.port).catch(() => null), 60000, "the node to listen");
  const given = [];
  for (const end = Date.now() + 10000; given.length < 3 && Date.now() < end; await sleep(5)) {
    const r = await c.commit([{ put: ["Phantom", given.length] }]);
    if (r.revision) given.push(r.revision);
  }
  return given;
}

/** Whether each node gets ready, and has so many payments and no commit of tryToCommit's. */
async function allAgree(ns, count) {
  const query = "MATCH (v) RETURN labels(v)[0] AS label, count(*) ORDER BY label";
  const answers = new Set();
  for (const n of ns) {
    const ask = async () => (await connect(n.port)).read(query);
    const rows = await until(async () => (await ready(n, 1000)) && ask().catch(() => null));
    answers.add(JSON.stringify(rows ?? "not ready"));
  }
  const [answer] = answers;
  harness.log("the voters hold", ...answers);
  return answers.size === 1 && answer.includes(`["Payment",${count}]`) && !/Phantom/.test(answer);
}

module.exports = {
  ...harness,
  ...operator,
  until,
  growingLauncher,
  oldNode,
  up,
  write,
  writeBulk,
  payments,
  addVoter,
  snapshot,
  keptIn,
  recoverable,
  smallDisk,
  shim,
  withEnv,
  tryToCommit,
  allAgree,
};
