// PostgreSQL with multiplexed re-query: what a team would build for itself. See requery-gateway.ts.
import WebSocket from "ws";
import { startPostgres } from "./postgres.ts";
import { source } from "./processes.ts";
import { now, ports, type System } from "./system.ts";

const GATEWAYS = 10;

type LoadRow = [id: number, eta: number, late: boolean, ts: number];
type TruckRow = [id: number, n: number, loads: LoadRow[]];
type DepotRow = [id: number, cap: number, used: number, ts: number];

export const requery: System = {
  connecting: 64,

  async start(processes, sizes) {
    const send = await startPostgres(processes, sizes, "replica");
    const gateways = Array.from({ length: GATEWAYS }, (_, i) => ports.gateways + i);
    for (const port of gateways) {
      processes.start(["node", source("requery-gateway.ts"), port, sizes.consoles]);
    }
    await Promise.all(
      gateways.map((port) => processes.until(() => fetch(`http://127.0.0.1:${port}/`))),
    );
    return send;
  },

  async watch(consoleNumber, sizes, watcher) {
    // A depot's consoles share a gateway, so that its queries run only once.
    const gateway = Math.floor(sizes.depotOf(consoleNumber) / 5) % GATEWAYS;
    const url = `ws://127.0.0.1:${ports.gateways + gateway}/${consoleNumber}`;
    return new WebSocket(url, { skipUTF8Validation: true }).on("message", (data: Buffer) => {
      const arrived = now();
      const [, trucks, depots] = data.toString("latin1").split("\n");
      for (const [, n, loads] of JSON.parse(trucks || "[]") as TruckRow[]) {
        for (const [, , , ts] of loads) {
          watcher.load(ts, arrived);
        }
        if (n !== loads.length) {
          watcher.torn();
        }
      }
      for (const [, , , ts] of JSON.parse(depots || "[]") as DepotRow[]) {
        watcher.depot(ts, arrived);
      }
      watcher.ready();
    });
  },
};
