import type WebSocket from "ws";
import type { Processes } from "./processes.ts";
import type { Sizes, Write } from "./workload.ts";

/** Resolves once the write is durable. */
export type Send = (write: Write) => Promise<unknown>;

/** Hears what one console holds. Each time is when the whole push had arrived. */
export interface Watcher {
  /** The console has every query's first result. May be called again. */
  ready(): void;
  /** A load or a depot is shown with this `ts`. */
  load(ts: number, arrived: number): void;
  depot(ts: number, arrived: number): void;
  /** After a push, a truck's count of loads differs from the loads shown on it. */
  torn(): void;
}

/** One side of the comparison. */
export interface System {
  /** How many of a process's consoles may be connecting at once. */
  connecting: number;
  /** Starts the servers and gives them the data. */
  start(processes: Processes, sizes: Sizes): Promise<Send>;
  /** Opens one console, in a console process. */
  watch(consoleNumber: number, sizes: Sizes, watcher: Watcher): Promise<WebSocket>;
}

/** Milliseconds on the machine's monotonic clock, which all processes share. */
export const now = (): number => Number(process.hrtime.bigint()) / 1e6;

const base = Number(process.env.PEERS_PORT ?? 24800);

export const ports = {
  first: base,
  postgres: base,
  zeroQueries: base + 1,
  zero: base + 2,
  gateways: base + 10,
  abreast: base + 20,
  last: base + 39,
};
