// The times in which this process did not look at its sockets. What a node sends then is read late
// through no fault of the node's, so those times don't count towards a deadline.
import { setTimeout as sleep } from "node:timers/promises";
import { note, now } from "./record.js";

const TICK_MS = 20;

/** A timer that is late by less is ordinary, and a deadline's slack covers it. */
const LEAST_PAUSE_MS = 100;

/**
 * How far pauses may move one deadline. A longer pause is a silence, which excuses its cases anyway.
 * Many short ones delay no message by their sum, since the sockets are read between them.
 */
const MOST_PUT_OFF_MS = 2000;

/** Notes each span for which the event loop was overdue, until the returned function is called. */
export function notePauses() {
  let due = now() + TICK_MS;
  const timer = setInterval(() => {
    if (now() - due >= LEAST_PAUSE_MS) note("paused", { from: due });
    due = now() + TICK_MS;
  }, TICK_MS);
  return () => clearInterval(timer);
}

/** Waits until this process has run for `ms`, its pauses aside. */
export async function runFor(ms, options) {
  for (let end = now() + ms; now() < end; ) {
    const due = now() + TICK_MS;
    await sleep(TICK_MS, null, options);
    if (now() - due >= LEAST_PAUSE_MS) end += now() - due;
  }
}

/** The time before `t` since which the audit has run for `ms`. The pauses are in order. */
export function runningBefore(pauses, t, ms) {
  let start = t - ms;
  for (let i = pauses.length - 1; i >= 0 && pauses[i].t > start; i--) {
    start -= Math.max(0, Math.min(pauses[i].t, t) - pauses[i].from);
  }
  return Math.max(start, t - ms - MOST_PUT_OFF_MS);
}

/** The time by which the audit has run for `ms` since `t`. */
export function runningAfter(pauses, t, ms) {
  let end = t + ms;
  for (const pause of pauses) {
    if (pause.from < end) end += Math.max(0, pause.t - Math.max(pause.from, t));
  }
  return Math.min(end, t + ms + MOST_PUT_OFF_MS);
}
