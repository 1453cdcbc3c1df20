// Abreast, with the same rows as vertices and each foreign key as an edge. Like the peers'
// consoles, these speak the wire protocol and leave out the client library.
import { once } from "node:events";
import fs from "node:fs/promises";
import path from "node:path";
import WebSocket from "ws";
import { source } from "./processes.ts";
import { now, ports, type System } from "./system.ts";
import { DUE, regionOf, type Sizes, type Tables, type Write } from "./workload.ts";

const PORTS_PER_NODE = 3;
const CHANGES_PER_COMMIT = 2000;

const QUERIES = {
  late: `MATCH (:Dispatcher {id: $k})-[:OWNS]->(l:Load)-[:ON]->(t:Truck) WHERE l.late
         RETURN l.id, t.id, l.eta`,
  trucks: `MATCH (:Dispatcher {id: $k})-[:MANAGES]->(t:Truck) OPTIONAL MATCH (l:Load)-[:ON]->(t)
           RETURN t.id, l.id, t.n, l.ts, l.eta, l.late`,
  overcap: "MATCH (d:Depot {region: $k}) WHERE d.overcap RETURN d.id, d.ts, d.cap, d.used",
  atDepot: `MATCH (:Depot {id: $k})<-[:AT]-(l:Load)-[:ON]->(t:Truck)
            RETURN l.id, t.id, l.eta, l.late`,
  twoHop: `MATCH (:Depot {id: $k})-[a:ROUTE]->(via:Depot)-[b:ROUTE]->(dst:Depot)
           RETURN a.route, b.route, via.id, dst.id, a.minutes, b.minutes`,
};

type TruckRow = [truck: number, load: number | null, n: number, ts: number];
type DepotRow = [id: number, ts: number];

interface Update<Row> {
  rows?: Row[];
  remove?: number[];
  add?: [number, Row][];
}

interface Message {
  op: string;
  id: number;
  code?: string;
  retry_after_ms?: number;
  members?: { trucks?: Update<TruckRow>; overcap?: Update<DepotRow> };
}

function newRows<Row>(update: Update<Row> | undefined): Row[] {
  return update?.rows ?? update?.add?.map(([, row]) => row) ?? [];
}

function updated<Row>(old: Row[], { rows, remove = [], add = [] }: Update<Row>): Row[] {
  const result = rows ?? old.filter((_, position) => !remove.includes(position));
  for (const [position, row] of add) {
    result.splice(position, 0, row);
  }
  return result;
}

const routeEdge = ({ id, src, dst }: Tables["route"][number]) => [
  ["Depot", src],
  "ROUTE",
  ["Depot", dst],
  String(id),
];

function* graph(tables: Tables): Generator<object> {
  for (const { id, ...set } of tables.depot) {
    yield { put: ["Depot", id], set };
  }
  for (const { id, dispatcher, n } of tables.truck) {
    yield { put: ["Dispatcher", dispatcher] };
    yield { put: ["Truck", id], set: { n } };
    yield { link: [["Dispatcher", dispatcher], "MANAGES", ["Truck", id]] };
  }
  for (const { id, dispatcher, truck, depot, ...set } of tables.load) {
    yield { put: ["Load", id], set };
    yield { link: [["Dispatcher", dispatcher], "OWNS", ["Load", id]] };
    yield { link: [["Load", id], "ON", ["Truck", truck]] };
    yield { link: [["Load", id], "AT", ["Depot", depot]] };
  }
  for (const route of tables.route) {
    yield { link: routeEdge(route), set: { route: route.id, minutes: route.minutes } };
  }
}

function body(write: Write, sizes: Sizes, tables: Tables): object {
  switch (write.kind) {
    case "eta":
    case "probe": {
      const { kind: _, load, ...set } = write;
      return { do: [{ put: ["Load", load], set: { ...set, late: set.eta > DUE } }] };
    }
    case "reassign": {
      const load = ["Load", write.load];
      return {
        if: [{ exists: [load, "ON", ["Truck", write.from]] }],
        do: [
          { unlink: [load, "ON", null] },
          { unlink: [null, "OWNS", load] },
          { link: [load, "ON", ["Truck", write.to]] },
          { link: [["Dispatcher", sizes.managerOf(write.to)], "OWNS", load] },
          { put: ["Truck", write.from], add: { n: -1 } },
          { put: ["Truck", write.to], add: { n: 1 } },
        ],
      };
    }
    case "route":
      return {
        do: [{ link: routeEdge(tables.route[write.route]), set: { minutes: write.minutes } }],
      };
    case "hot":
      return { do: [{ put: ["Depot", write.depot], set: { ts: write.ts }, add: { used: 1 } }] };
  }
}

const connect = (node: number): WebSocket =>
  new WebSocket(`ws://127.0.0.1:${ports.abreast + PORTS_PER_NODE * node}/v1/ws`, {
    skipUTF8Validation: true,
  });

/** One pipelined connection, which keeps the commits in order. */
async function openWriter(): Promise<(commit: object) => Promise<void>> {
  const socket = connect(0);
  const waiting = new Map<number, PromiseWithResolvers<void>>();
  let lastId = 0;
  socket.on("error", () => socket.terminate()); // It breaks when the node is stopped.
  socket.on("message", (data: Buffer) => {
    const { op, id } = JSON.parse(data.toString()) as Message;
    if (op === "committed") {
      waiting.get(id)?.resolve();
    } else {
      waiting.get(id)?.reject(new Error(data.toString()));
    }
    waiting.delete(id);
  });
  await once(socket, "open");
  return (commit) => {
    const answer = Promise.withResolvers<void>();
    waiting.set(++lastId, answer);
    socket.send(JSON.stringify({ op: "commit", id: lastId, ...commit }));
    return answer.promise;
  };
}

/** A cluster of this many voters, which all serve consoles. */
export const abreast = (voters: number): System => ({
  connecting: 64,

  async start(processes, sizes) {
    const folder = path.join(processes.folder, "cluster");
    processes.start([
      source("../../../abreast"),
      "cluster",
      "--dir",
      folder,
      "--voters",
      voters,
      "--port",
      ports.abreast,
    ]);
    await processes.until(() => fs.access(path.join(folder, "cluster.json")));
    const commit = await openWriter();
    const tables = sizes.tables();
    const changes = graph(tables);
    const take = () =>
      Array.from({ length: CHANGES_PER_COMMIT }, () => changes.next().value).filter(Boolean);
    for (let batch = take(); batch.length > 0; ) {
      const committed = commit({ do: batch });
      batch = take();
      await committed;
    }
    return (write) => commit(body(write, sizes, tables));
  },

  async watch(me, sizes, watcher) {
    const depot = sizes.depotOf(me);
    const argument = { late: me, trucks: me, overcap: regionOf(me), atDepot: depot, twoHop: depot };
    const members = Object.fromEntries(
      Object.entries(argument).map(([name, k]) => [
        name,
        { query: QUERIES[name as keyof typeof QUERIES], params: { k } },
      ]),
    );
    // As with the re-query gateways, a depot's consoles share a node.
    const socket = connect(depot % voters);
    const subscribe = () => socket.send(JSON.stringify({ op: "subscribe", id: 1, members }));
    let trucks: TruckRow[] = [];
    return socket.on("message", (data: Buffer) => {
      const arrived = now();
      const message = JSON.parse(data.toString()) as Message;
      if (message.op === "hello") {
        subscribe();
      } else if (message.code === "overloaded" && trucks.length === 0) {
        setTimeout(subscribe, message.retry_after_ms);
      } else if (message.op === "snapshot") {
        watcher.ready();
      } else if (message.op === "error") {
        throw new Error(`Abreast refused console ${me}: ${data}`);
      }
      for (const [, ts] of newRows(message.members?.overcap)) {
        watcher.depot(ts, arrived);
      }
      if (message.members?.trucks) {
        for (const [, , , ts] of newRows(message.members.trucks)) {
          watcher.load(ts, arrived);
        }
        trucks = updated(trucks, message.members.trucks);
        const loadsOn = (id: number) =>
          trucks.filter(([truck, load]) => truck === id && load !== null);
        if (
          [...new Map(trucks.map(([id, , n]) => [id, n]))].some(
            ([id, n]) => n !== loadsOn(id).length,
          )
        ) {
          watcher.torn();
        }
      }
    });
  },
});
