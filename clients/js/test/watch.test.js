import { promiseHooks } from "node:v8";
import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { connect } from "../src/index.js";
import { FakeSocket } from "./fake-socket.js";

let socket;
let client;
let group;
let id;
let revision;
/** The revisions that the listener has heard of. */
let heard;

beforeEach(() => {
  vi.useFakeTimers();
  socket = new FakeSocket("ws://a:1/v1/ws");
  client = connect("a:1", { openSocket: () => socket });
  socket.open();
  socket.receive({ op: "hello", protocol: 1, cluster: "c", revision: 0 });
  heard = [];
  revision = 0;
  group = client.watch({ m: { query: "Q" } }, (state) => heard.push(state.revision));
  ({ id } = socket.sent.shift());
  socket.receive({ op: "subscribed", id });
  push(0, "m", { op: "snapshot" });
});

afterEach(() => {
  client.close();
  vi.useRealTimers();
});

test("a sync makes few promises, however many commits are open", () => {
  for (let i = 0; i < 100; i++) client.commit({ do: [] }).catch(() => {});
  let made = 0;
  const stop = promiseHooks.onInit(() => made++);
  group.sync().catch(() => {});
  stop();
  expect(made).toBeLessThan(10);
});

test.each([Number.NaN, null, "soon", 1.5, 2 ** 63, { revision: 5 }])(
  "a sync at %s is refused, and asks the node nothing",
  async (notARevision) => {
    const outcome = group.sync(notARevision).catch((error) => error.code);
    push(0, "m");
    expect(await outcome).toBe("bad_request");
    expect(socket.sent).toEqual([]);
  },
);

test("a timeout that no timer can hold does not end at once", async () => {
  const openSocket = (url) => new FakeSocket(url);
  const patient = connect("a:1", { timeoutMs: Number.POSITIVE_INFINITY, openSocket });
  const failed = vi.fn();
  patient.commit({ do: [] }).catch(failed);
  await vi.advanceTimersByTimeAsync(60_000);
  expect(failed).not.toHaveBeenCalled();
  patient.close();
});

function push(lateMs, name = "m", more = {}) {
  const members = { [name]: { columns: ["n"], rows: [[revision]] } };
  const time = Date.now() - lateMs;
  socket.receive({ op: "delta", id, base: revision, revision: ++revision, time, members, ...more });
}

test("pushes that have waited for a busy program merge, and others don't", async () => {
  await vi.advanceTimersByTimeAsync(1000);
  for (const lateMs of [900, 600, 300, 100, 0]) push(lateMs);
  expect(heard).toEqual([1, 5, 6]);
  await vi.advanceTimersByTimeAsync(1000);
  for (const lateMs of [900, 600]) push(lateMs);
  await vi.advanceTimersByTimeAsync(1);
  expect(heard).toEqual([1, 5, 6, 8]);
  push(500);
  expect([(await group.sync(9)).revision, heard.at(-1)]).toEqual([9, 9]);
});

test("a group's state is the one that its listener has heard of, so a guard is of the screen", async () => {
  await vi.advanceTimersByTimeAsync(1000);
  push(900);
  expect([group.state.revision, heard.at(-1)]).toEqual([1, 1]);
  await vi.advanceTimersByTimeAsync(1);
  expect([group.state.revision, heard.at(-1)]).toEqual([2, 2]);
});

test.each([{ set: null }, { set: [] }, { drop: "m" }, { drop: null }])(
  "a modify of %j is refused, and holds back no other",
  async (change) => {
    await expect(group.modify(change)).rejects.toMatchObject({ code: "bad_request" });
    group.modify({ set: { a: { query: "Q" } } }).catch(() => {});
    expect(socket.sent).toHaveLength(1);
  },
);

test("a modify is refused if a resume could not name all the members", async () => {
  const large = { query: "Q", params: { text: "x".repeat(9 << 20) } };
  void group.modify({ set: { a: large } });
  push(0, "a", { version: 1 });
  const refused = group.modify({ set: { b: large } }).catch(({ code }) => code);
  group.modify({ set: { c: large }, drop: ["a"] }).catch(() => {});
  expect(socket.sent.map(({ set }) => Object.keys(set))).toEqual([["a"], ["c"]]);
  expect(await refused).toBe("too_large");
});
