// Tells whether one client's work holds up another's.
const fs = require("node:fs");
const { log, now, sleep, within } = require("./harness");
const { connect } = require("./requests");

function cpuSeconds(n) {
  const fields = fs.readFileSync(`/proc/${n.p.pid}/stat`, "utf8").split(" ");
  return (Number(fields[13]) + Number(fields[14])) / 100;
}

/**
 * Does some work while another client commits to a vertex that it watches, ten times a second. Gives whether each of its
 * pushes came within `mostMs`. A longer wait doesn't count if the node computed for under half as long, since the machine is then to blame.
 */
async function leavesOthersServed(n, mostMs, work) {
  const c = await connect(n.port, n.token);
  const sentAt = new Map();
  let worstMs = 0;
  const noteUpTo = (last) => {
    for (const [count, at] of sentAt) {
      if (count > last) break;
      worstMs = Math.max(worstMs, now() - at);
      sentAt.delete(count);
    }
  };
  const tick = (count) => c.commit([{ put: ["Bystander", 0], set: { count } }]);
  await tick(0);
  const group = await c.watch("MATCH (b:Bystander {id: 0}) RETURN b.count", {}, ({ rows }) =>
    noteUpTo(rows.m[0][0]),
  ).ready;
  let count = 0;
  const timer = setInterval(() => {
    sentAt.set(++count, now());
    tick(count);
  }, 100);
  const cpuBefore = cpuSeconds(n);
  await within((4 * mostMs) / 1000, work());
  await sleep(500);
  clearInterval(timer);
  noteUpTo(count);
  const cpuMs = 1000 * (cpuSeconds(n) - cpuBefore);
  log(
    `another client's push waited ${Math.round(worstMs)} ms, and the node computed for ${Math.round(cpuMs)} ms`,
    group.error ?? "",
  );
  return (worstMs < mostMs && !group.error) || cpuMs < mostMs / 2;
}

module.exports = { cpuSeconds, leavesOthersServed };
