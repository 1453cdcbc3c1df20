// A process that holds a share of the consoles. It says when all are ready, and then answers each
// message with what they have seen since the last. A console that fails ends the process.
import type { Watcher } from "./system.ts";
import { systems } from "./systems.ts";
import { Sizes } from "./workload.ts";

/** Each pair is a write's due time and its latency at one console. */
export interface Sightings {
  probes: [number, number][];
  hot: [number, number][];
  torn: number;
}

const [name, ...numbers] = process.argv.slice(2);
const [consoles, share, shares] = numbers.map(Number);
const system = systems[name];
const sizes = new Sizes(consoles);
let sightings: Sightings = { probes: [], hot: [], torn: 0 };

function watcher(ready: () => void): Watcher {
  const seen = new Set<number>();
  const note = (kind: "probes" | "hot") => (ts: number, arrived: number) => {
    if (ts && !seen.has(ts)) {
      seen.add(ts);
      sightings[kind].push([ts, arrived - ts]);
    }
  };
  return { ready, load: note("probes"), depot: note("hot"), torn: () => sightings.torn++ };
}

let next = share;
async function connectSome(): Promise<void> {
  while (next < consoles) {
    const consoleNumber = next;
    next += shares;
    const { promise, resolve } = Promise.withResolvers<void>();
    const socket = await system.watch(consoleNumber, sizes, watcher(resolve));
    socket.on("close", (code) => {
      throw new Error(`console ${consoleNumber} was closed with code ${code}`);
    });
    await promise;
  }
}

process.on("disconnect", () => process.exit());
process.on("message", () => {
  process.send?.(sightings);
  sightings = { probes: [], hot: [], torn: 0 };
});
await Promise.all(Array.from({ length: system.connecting }, connectSome));
process.send?.("ready");
