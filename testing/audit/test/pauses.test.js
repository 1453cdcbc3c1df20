// A pause of the audit puts a deadline off by its own length, and by no more.
import assert from "node:assert/strict";
import { test } from "node:test";
import { GROUPS } from "../lib/checks/groups.js";
import { History } from "../lib/history.js";
import { member } from "../lib/panels.js";
import { runFor, runningAfter, runningBefore } from "../lib/pauses.js";
import { now } from "../lib/record.js";

const paused = (from, t) => ({ kind: "paused", from, t });

test("only the pauses within a span lengthen it", () => {
  const pauses = [paused(100, 200), paused(1000, 1500), paused(1600, 1900), paused(5000, 6000)];
  assert.equal(runningBefore(pauses, 4000, 2000), 2000);
  assert.equal(runningBefore(pauses, 2000, 300), 900);
  assert.equal(runningBefore(pauses, 1200, 300), 700);
  assert.equal(runningAfter(pauses, 2000, 2000), 4000);
  assert.equal(runningAfter(pauses, 900, 300), 2000);
  assert.equal(runningAfter(pauses, 1200, 50), 1550);
});

test("an audit that is busy throughout still has deadlines", () => {
  const pauses = Array.from({ length: 1000 }, (_, i) => paused(200 * i + 20, 200 * (i + 1)));
  assert.equal(runningBefore(pauses, 100_000, 2000), 96_000);
  assert.equal(runningAfter(pauses, 100_000, 4000), 106_000);
});

/** Whether it is a breach that a group lacks, untold, what was acknowledged at 10 s. */
function isBreach(name, t, ...pauses) {
  const history = new History(pauses);
  history.acks.push({ t: 10_000, revision: 1 });
  const members = { wanted: member("quiet") };
  const push = { t: 10_000, members, state: {}, message: { revision: 0 } };
  return Boolean(GROUPS[name].breach({ t, push, lags: [] }, history));
}

test("a missing push is a breach once the audit has run for the time allowed", () => {
  assert.equal(isBreach("progress", 16_001), true);
  assert.equal(isBreach("progress", 16_001, paused(1000, 9000)), true);
  assert.equal(isBreach("progress", 17_000, paused(15_000, 16_000)), false);
  assert.equal(isBreach("progress", 17_001, paused(15_000, 16_000)), true);
});

test("and so is a missing notice", () => {
  assert.equal(isBreach("lagging", 12_001), true);
  assert.equal(isBreach("lagging", 12_001, paused(1000, 9000)), true);
  assert.equal(isBreach("lagging", 12_500, paused(11_000, 12_970)), false);
  assert.equal(isBreach("lagging", 13_970, paused(11_000, 12_970)), false);
  assert.equal(isBreach("lagging", 13_971, paused(11_000, 12_970)), true);
});

test("and a missing answer to a sync", () => {
  const request = { t: 10_000, op: "sync", body: { min: 1 } };
  const isLate = (t, ...pauses) => {
    const subscription = { pushes: [{ t, message: { revision: 1 } }], faulty: [], lags: [] };
    const found = { ...request, request, subscription };
    return Boolean(GROUPS.requests.breach(found, new History(pauses)));
  };
  assert.equal(isLate(14_001), true);
  assert.equal(isLate(15_000, paused(13_000, 14_000)), false);
  assert.equal(isLate(15_001, paused(13_000, 14_000)), true);
});

test("a wait outlasts a pause", async () => {
  const start = now();
  const wait = runFor(200);
  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 300);
  await wait;
  assert.ok(now() - start >= 480);
});
