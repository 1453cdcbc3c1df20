// One open-loop run against a system that has its consoles. Every latency counts from when its
// write was due, and a write that never shows counts as infinitely late.
import { setTimeout as sleep } from "node:timers/promises";
import type { Sightings } from "./consoles.ts";
import { now, type Send } from "./system.ts";
import { HOT_DEPOTS, regionOf, type Sizes, Traffic } from "./workload.ts";

const PROBES_PER_SECOND = 200;
const HOT_GAP_MS = 1500;
const DRAIN_MS = 10_000;

export interface Plan {
  rate: number;
  warmupSeconds: number;
  seconds: number;
}

export interface Rig {
  sizes: Sizes;
  send: Send;
  collect(): Promise<Sightings[]>;
  serverCpuSeconds(): number;
}

export type Figures = Record<"done" | "p50" | "p99" | "hot" | "cores" | "torn" | "failed", number>;

/** The quantile of `count` values, of which those not given are infinite. */
export function quantile(values: number[], share: number, count = values.length): number {
  return values.toSorted((a, b) => a - b)[Math.max(0, Math.ceil(share * count) - 1)] ?? Infinity;
}

export async function measure(rig: Rig, { rate, warmupSeconds, seconds }: Plan): Promise<Figures> {
  const traffic = new Traffic(rig.sizes);
  const probeEvery = Math.max(2, Math.round(rate / PROBES_PER_SECOND));
  const cpuBefore = rig.serverCpuSeconds();
  const start = now();
  const from = start + 1000 * warmupSeconds;
  const to = from + 1000 * seconds;
  // The hot writes follow the window, under the same load. Their due times are no probe's.
  const hotDues = HOT_DEPOTS.map((depot) => to + 300.01 + depot * HOT_GAP_MS);
  const end = to + HOT_DEPOTS.length * HOT_GAP_MS;
  let [done, failed, probes, hotSent] = [0, 0, 0, 0];
  const isMeasured = (time: number) => time >= from && time < to;
  const send: Send = (write) =>
    rig.send(write).then(
      () => {
        done += Number(isMeasured(now()));
      },
      () => failed++,
    );

  for (let nth = 0, due = start; due < end; await sleep(1)) {
    for (; due <= now(); due = start + (++nth * 1000) / rate) {
      const isProbe = nth % probeEvery === 0;
      probes += Number(isProbe && isMeasured(due));
      send(isProbe ? traffic.probe(due) : traffic.next());
    }
    if (now() >= hotDues[hotSent]) {
      send({ kind: "hot", depot: HOT_DEPOTS[hotSent], ts: hotDues[hotSent++] });
    }
  }
  const elapsedSeconds = (now() - start) / 1000;
  const cores = (rig.serverCpuSeconds() - cpuBefore) / elapsedSeconds;

  const touched = Array.from({ length: rig.sizes.consoles }, (_, c) => regionOf(c)).filter(
    (region) => region === 0,
  ).length;
  const fresh: number[] = [];
  const hot = hotDues.map((): number[] => []);
  let torn = 0;
  do {
    await sleep(200);
    for (const sightings of await rig.collect()) {
      fresh.push(...sightings.probes.filter(([due]) => isMeasured(due)).map(([, ms]) => ms));
      for (const [due, ms] of sightings.hot) {
        hot[hotDues.indexOf(due)].push(ms);
      }
      torn += sightings.torn;
    }
  } while (
    now() < end + DRAIN_MS &&
    (fresh.length < probes || hot.some(({ length }) => length < touched))
  );

  return {
    done: done / seconds,
    p50: quantile(fresh, 0.5, probes),
    p99: quantile(fresh, 0.99, probes),
    hot: Math.max(...hot.map((latencies) => quantile(latencies, 1, touched))),
    cores,
    torn,
    failed,
  };
}
