// Rocicorp Zero. Consoles speak its sync protocol, so its client library's cost is left out.
import path from "node:path";
import WebSocket from "ws";
import { databaseUrl, sql, startPostgres } from "./postgres.ts";
import { source } from "./processes.ts";
import { now, ports, type System } from "./system.ts";
import { regionOf } from "./workload.ts";

/** Zero also serves 53, which allocates 1 MiB for each push and so is slower on hot writes. */
const SYNC_PROTOCOL = 51;
const QUERY_URL = `http://127.0.0.1:${ports.zeroQueries}/`;

type Row = Record<"id" | "n" | "ts" | "truck" | "dispatcher", number>;
type RowPatch = { tableName: string } & ({ op: "put"; value: Row } | { op: "del"; id: Row });

interface Part {
  gotQueriesPatch?: { op: string }[];
  rowsPatch?: RowPatch[];
  cancel?: boolean;
}

let clientSchema: Promise<unknown> | undefined;

export const zero: System = {
  connecting: 6,

  async start(processes, sizes) {
    const send = await startPostgres(processes, sizes, "logical");
    await sql("postgres", "CREATE DATABASE cvr");
    await sql("postgres", "CREATE DATABASE cdc");
    await sql("postgres", "ALTER DATABASE cvr SET synchronous_commit = off");
    processes.start(["node", source("zero-queries.ts")]);
    processes.start(["node", source("../node_modules/@rocicorp/zero/out/zero/src/cli.js")], {
      env: {
        PATH: process.env.PATH,
        TMPDIR: processes.folder,
        NODE_ENV: "production",
        NODE_OPTIONS: `--require ${source("zero-loopback.cjs")} --max-old-space-size=6144`,
        DO_NOT_TRACK: "1",
        ZERO_ENABLE_TELEMETRY: "false",
        ZERO_UPSTREAM_DB: databaseUrl("freight"),
        ZERO_CVR_DB: databaseUrl("cvr"),
        ZERO_CHANGE_DB: databaseUrl("cdc"),
        ZERO_REPLICA_FILE: path.join(processes.folder, "replica.db"),
        ZERO_PORT: String(ports.zero),
        ZERO_CHANGE_STREAMER_ADDRESS: `127.0.0.1:${ports.zero + 1}`,
        ZERO_CHANGE_STREAMER_STARTUP_DELAY_MS: "0",
        ZERO_ADMIN_PASSWORD: crypto.randomUUID(),
        ZERO_QUERY_URL: QUERY_URL,
        ZERO_ENABLE_CRUD_MUTATIONS: "false",
        ZERO_NUM_SYNC_WORKERS: "10",
        ZERO_CVR_MAX_CONNS: "100",
        ZERO_LOG_LEVEL: "warn",
      },
    });
    await processes.until(() => fetch(QUERY_URL));
    await processes.until(() =>
      fetch(`http://127.0.0.1:${ports.zero}/`, { signal: AbortSignal.timeout(1000) }),
    );
    return send;
  },

  async watch(me, sizes, watcher) {
    clientSchema ??= fetch(QUERY_URL).then((response) => response.json());
    const depot = sizes.depotOf(me);
    const wanted = Object.entries({
      late: me,
      trucks: me,
      overcap: regionOf(me),
      atDepot: depot,
      twoHop: depot,
    }).map(([name, argument]) => ({
      op: "put",
      hash: `${name}-${argument}`,
      name,
      args: [argument],
      ttl: 300_000,
    }));
    // Zero's own client sends this in the handshake too. Sent as a message, it is sometimes lost.
    const initConnectionMessage = [
      "initConnection",
      { desiredQueriesPatch: wanted, clientSchema: await clientSchema },
    ];
    const socket = new WebSocket(
      `ws://127.0.0.1:${ports.zero}/sync/v${SYNC_PROTOCOL}/connect?clientID=c${me}&clientGroupID=g${me}&baseCookie=&ts=0&lmid=0&wsid=w${me}`,
      encodeURIComponent(btoa(JSON.stringify({ initConnectionMessage }))),
    );

    const countOfTruck = new Map<number, number>();
    const truckOfLoad = new Map<number, number>();
    let queriesGot = 0;
    let parts: Part[] = [];

    function apply(patch: RowPatch, arrived: number): void {
      const row = patch.op === "put" ? patch.value : patch.id;
      if (patch.tableName === "depot" && patch.op === "put") {
        watcher.depot(row.ts, arrived);
      } else if (patch.tableName === "truck") {
        countOfTruck.set(row.id, row.n);
      } else if (patch.tableName === "load" && patch.op === "put" && row.dispatcher === me) {
        truckOfLoad.set(row.id, row.truck);
        watcher.load(row.ts, arrived);
      } else if (patch.tableName === "load") {
        truckOfLoad.delete(row.id);
      }
    }

    function onPoke(arrived: number): void {
      for (const { gotQueriesPatch = [], rowsPatch = [] } of parts) {
        queriesGot += gotQueriesPatch.filter(({ op }) => op === "put").length;
        for (const patch of rowsPatch) {
          apply(patch, arrived);
        }
      }
      const trucks = [...truckOfLoad.values()];
      if (
        [...countOfTruck].some(([id, n]) => n !== trucks.filter((truck) => truck === id).length)
      ) {
        watcher.torn();
      }
      if (queriesGot >= wanted.length) {
        watcher.ready();
      }
    }

    return socket.on("message", (data: Buffer) => {
      const arrived = now();
      const [type, body] = JSON.parse(data.toString()) as [string, Part];
      if (type === "pokePart") {
        parts.push(body);
      } else if (type === "pokeEnd") {
        if (!body.cancel) {
          onPoke(arrived);
        }
        parts = [];
      } else if (type === "error" || type === "transformError") {
        throw new Error(`Zero refused console ${me}: ${data}`);
      }
    });
  },
};
