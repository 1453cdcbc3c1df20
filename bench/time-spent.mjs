#!/usr/bin/env node
// Prints where a machine's time, and that of one process on it, goes during some seconds. It needs Linux.
//   bench/time-spent.mjs PID SECONDS
import { readdirSync, readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";

const [pid, seconds] = process.argv.slice(2).map(Number);
if (!(pid > 0 && seconds > 0)) {
  console.error("Usage: bench/time-spent.mjs PID SECONDS");
  process.exit(64);
}

const TICKS_A_SECOND = 100;
const CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"];

const text = (path) => readFileSync(path, "utf8").trim();
const table = (path) =>
  text(path)
    .split("\n")
    .map((line) => line.trim().split(/[\s:]+/));

/** Each counter under its place in the output, in seconds or megabytes. */
function counters() {
  const all = [];
  const [, ...ticks] = table("/proc/stat")[0];
  for (const [index, state] of CPU_STATES.entries()) {
    all.push({ id: state, path: ["machine_cores", state], value: ticks[index] / TICKS_A_SECOND });
  }
  for (const disk of readdirSync("/sys/block")) {
    const [fields] = table(`/sys/block/${disk}/stat`);
    all.push({ id: disk, path: ["disk_busy_share", disk], value: fields[9] / 1e3 });
    all.push({ id: disk, path: ["disk_written_mb_s", disk], value: (fields[6] * 512) / 1e6 });
  }
  for (const [link, ...fields] of table("/proc/net/dev").slice(2)) {
    all.push({ id: link, path: ["received_mb_s", link], value: fields[0] / 1e6 });
    all.push({ id: link, path: ["sent_mb_s", link], value: fields[8] / 1e6 });
  }
  for (const id of readdirSync(`/proc/${pid}/task`)) {
    try {
      const kind = text(`/proc/${pid}/task/${id}/comm`).replace(/[-#\s\d]+$/, "");
      const [[running, waiting]] = table(`/proc/${pid}/task/${id}/schedstat`);
      all.push({ id, path: ["threads_running", kind], value: running / 1e9 });
      all.push({ id, path: ["threads_waiting_for_a_core", kind], value: waiting / 1e9 });
    } catch (error) {
      // A thread may end while the others are read.
      if (error.code !== "ENOENT" && error.code !== "ESRCH") throw error;
    }
  }
  return all;
}

const keyOf = ({ id, path }) => [id, ...path].join(" ");
const before = new Map(counters().map((counter) => [keyOf(counter), counter.value]));
await sleep(seconds * 1000);
const rates = {};
for (const counter of counters()) {
  const [group, name] = counter.path;
  rates[group] ??= {};
  rates[group][name] ??= 0;
  rates[group][name] += (counter.value - (before.get(keyOf(counter)) ?? 0)) / seconds;
}
for (const [group, values] of Object.entries(rates)) {
  const largest = Object.entries(values)
    .filter(([, rate]) => rate >= 0.005)
    .sort(([, a], [, b]) => b - a);
  console.log(
    `${group}: ${largest.map(([name, rate]) => `${name} ${rate.toFixed(2)}`).join(", ")}`,
  );
}
