// Steps that these scripts share.
const fs = require("node:fs");
const {
  cli,
  connect,
  dir,
  log,
  ready,
  settle,
  shim,
  sleep,
  startNode,
  until,
} = require("../../known-issues/lib");

const SHORT_DISK = `#define _GNU_SOURCE
#include <dlfcn.h>
#include <sys/statvfs.h>
#define SHORT(name) int name(const char *path, struct name *disk) { \\
  int result = ((int (*)(const char *, struct name *))dlsym(RTLD_NEXT, #name))(path, disk); \\
  if (!result) disk->f_bavail = (100 << 20) / disk->f_frsize; \\
  return result; }
SHORT(statvfs) SHORT(statvfs64)`;

/** The variables that make a node's disk report 100 MiB free. */
const shortDisk = () => shim(SHORT_DISK);

/** The variables that set a node's clock back. */
const clockBehind = (seconds) => ({
  LD_PRELOAD: "/usr/$LIB/faketime/libfaketimeMT.so.1",
  FAKETIME: `-${seconds}`,
  FAKETIME_DONT_FAKE_MONOTONIC: "1",
  FAKETIME_FORCE_MONOTONIC_FIX: "0",
});

/** A connection to the node, once it is ready. */
async function up(n) {
  if (!(await ready(n, 120000))) throw Error(`not ready:\n${n.tail()}`);
  return connect(n.port);
}

/** A busy machine can make the leader change. A put is safe to repeat, so it is sent until it has a lasting answer. */
async function put(c, change) {
  const passing = ["overloaded", "unavailable", "unknown_outcome"];
  const answer = await settle(() => c.commit([change]), passing);
  if (answer.code) throw Error(JSON.stringify(answer));
  return answer;
}

async function write(n, label, count) {
  const c = await up(n);
  let last;
  for (let i = 0; i < count; i++) last = await put(c, { put: [label, i] });
  return last.revision;
}

/** Commits of a megabyte each, to a graph that keeps so many. */
async function writeBulk(n, count, kept) {
  const c = await up(n);
  for (let i = 0; i < count; i++)
    await put(c, { put: ["Note", i % kept], set: { text: `${Math.random()}`.padEnd(1e6, "a") } });
}

const payments = async (n) => (await (await up(n)).read("MATCH (p:Payment) RETURN count(p)"))[0][0];

/** How many payments a recovery of a copy of this folder serves. */
async function recoverable(folder) {
  const copy = fs.mkdtempSync(`${dir()}/copy-`);
  fs.cpSync(folder, copy, { recursive: true });
  const recovered = await cli("recover", "--data", copy);
  log(recovered.text);
  if (recovered.rc) return 0;
  const n = startNode(9, [9], { data: copy });
  const found = await payments(n);
  await n.stop();
  return found;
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

/** A voter that is not back after this long counts as a bug, however busy the machine is. */
const REJOIN_MS = 60_000;

/** Whether each node rejoins, and has so many payments and no commit of tryToCommit's. */
async function allAgree(ns, count) {
  const query = "MATCH (v) RETURN labels(v)[0] AS label, count(*) ORDER BY label";
  const answers = new Set();
  for (const n of ns) {
    const ask = async () => (await connect(n.port)).read(query);
    const rowsOnceReady = async () => {
      const rows = (await ready(n, 1000)) && (await ask().catch(() => null));
      return Array.isArray(rows) && rows;
    };
    const rows = await until(() => (n.up ? rowsOnceReady() : "exited"), REJOIN_MS);
    const answer = JSON.stringify(rows ?? `no answer: ${n.tail()}`);
    log(`voter ${n.i} holds`, answer);
    answers.add(answer);
    if (answers.size > 1 || !answer.includes(`["Payment",${count}]`) || /Phantom/.test(answer))
      return false;
  }
  return true;
}

module.exports = {
  REJOIN_MS,
  shortDisk,
  clockBehind,
  up,
  write,
  writeBulk,
  payments,
  recoverable,
  tryToCommit,
  allAgree,
};
