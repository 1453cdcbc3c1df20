// Small nodes, and ways to tell whether one has died or stalled.
const fs = require("node:fs");
const { sleep, list } = require("./harness");
const { cluster, jvm } = require("./nodes");
const { connect, commit, read } = require("./requests");

/** An only voter with this heap, once it is ready. */
async function loneVoter(heap, { cores, ...settings } = {}) {
  const [n] = await cluster({ java: jvm(heap, cores), args: ["--graph-mib", "4000"], ...settings });
  return n;
}

/** The number of the last core that this process may use. */
const lastCore = () =>
  /Cpus_allowed_list:.*?(\d+)\n/.exec(fs.readFileSync("/proc/self/status", "utf8"))[1];

/** The settings of a node that runs on that core alone. */
const onLastCore = (heap) => ({ java: jvm(heap, 1), shell: `taskset -pc ${lastCore()} $$` });

function fate(n) {
  if (n.up) return "runs";
  const cause = n.linesWith(/OutOf\w*MemoryError/).at(-1) ?? n.tail(1);
  return `exited with ${n.exit}: ${cause.slice(0, 200)}`;
}

/** Whether the node answers a new client's read and commit. */
const serves = async (n) =>
  n.up && !(await read(n, "RETURN 1")).code && !(await commit(n, [{ put: ["Probe", 0] }])).code;

/**
 * Writers that overwrite three long texts, so the graph stays small. Each has one commit open at a time, and sends it until it applies.
 * They rest `restMs` after a commit, and a quarter of that after a refusal.
 */
function largeWriters(n, { count, bytes, restMs }) {
  const writers = { on: true, answers: [] };
  const text = "x".repeat(bytes);
  list(count, async (k) => {
    let c;
    for (let seq = 1; writers.on && n.up; ) {
      if (!c || c.closed) c = await connect(n.port).catch(() => null);
      const change = { put: ["Document", k % 3], set: { text: seq + text } };
      const answer = (await c?.commit([change], { writer: `writer-${k}`, seq })) ?? {
        code: "no connection",
      };
      writers.answers.push(answer);
      if (!answer.code) seq++;
      await sleep(answer.code ? restMs / 4 : restMs);
    }
  });
  return writers;
}

module.exports = { loneVoter, lastCore, onLastCore, fate, serves, largeWriters };
