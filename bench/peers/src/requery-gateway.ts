// Sweeps without a pause. Each sweep runs all five queries, for every distinct argument, in one
// snapshot. It then sends each console one message: a line for each query, empty if it is unchanged.
import { setTimeout as sleep } from "node:timers/promises";
import pg from "pg";
import { type WebSocket, WebSocketServer } from "ws";
import { databaseUrl } from "./postgres.ts";
import { regionOf, Sizes } from "./workload.ts";

const [port, consoleCount] = process.argv.slice(2).map(Number);
const sizes = new Sizes(consoleCount);

const rows = (columns: string, order = "id"): string =>
  `SELECT coalesce(json_agg(json_build_array(${columns}) ORDER BY ${order}), '[]')`;

function member(name: string, argumentOf: (consoleNumber: number) => number, query: string) {
  const text = `SELECT k, (${query})::text FROM unnest($1::int[]) k`;
  return { name, argumentOf, text, results: new Map<number, string>(), changed: new Set<number>() };
}

const me = (consoleNumber: number): number => consoleNumber;
const myDepot = (consoleNumber: number): number => sizes.depotOf(consoleNumber);
const loadsOnTruck = `${rows("id, eta, late, ts")} FROM load WHERE truck = t.id`;
const secondHops = `${rows("id, dst, minutes")} FROM route WHERE src = a.dst`;
const members = [
  member("late", me, `${rows("id, truck, eta")} FROM load WHERE dispatcher = k AND late`),
  member(
    "trucks",
    me,
    `${rows(`t.id, t.n, (${loadsOnTruck})`, "t.id")} FROM truck t WHERE dispatcher = k`,
  ),
  member(
    "overcap",
    regionOf,
    `${rows("id, cap, used, ts")} FROM depot WHERE region = k AND overcap`,
  ),
  member("atDepot", myDepot, `${rows("id, truck, eta, late")} FROM load WHERE depot = k`),
  member(
    "twoHop",
    myDepot,
    `${rows(`a.id, a.dst, a.minutes, (${secondHops})`, "a.id")} FROM route a WHERE src = k`,
  ),
];

const consoles = new Set<{ socket: WebSocket; number: number; isNew: boolean }>();
new WebSocketServer({ host: "127.0.0.1", port, backlog: 4096 }).on(
  "connection",
  (socket, request) => {
    const entry = { socket, number: Number(request.url?.slice(1)), isNew: true };
    consoles.add(entry);
    socket.on("close", () => consoles.delete(entry)).on("error", () => socket.terminate());
  },
);

const database = new pg.Client(databaseUrl("freight"));
await database.connect();
for (;;) {
  const sweep = [...consoles];
  if (sweep.length === 0) {
    await sleep(20);
    continue;
  }
  await database.query("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
  for (const { name, text, argumentOf, results, changed } of members) {
    const values = [[...new Set(sweep.map(({ number }) => argumentOf(number)))]];
    const answer = await database.query<[number, string]>({ name, text, values, rowMode: "array" });
    changed.clear();
    for (const [argument, json] of answer.rows) {
      if (results.get(argument) !== json) {
        results.set(argument, json);
        changed.add(argument);
      }
    }
  }
  await database.query("COMMIT");
  for (const entry of sweep) {
    const lines = members.map(({ argumentOf, results, changed }) => {
      const argument = argumentOf(entry.number);
      return entry.isNew || changed.has(argument) ? results.get(argument) : "";
    });
    if (lines.some(Boolean)) {
      entry.socket.send(lines.join("\n"));
    }
    entry.isNew = false;
  }
}
