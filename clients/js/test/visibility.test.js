import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { connect } from "../src/index.js";
import { FakeSocket } from "./fake-socket.js";

const MEMBERS = { m: { query: "Q" } };
let page;
let socket;
let client;

beforeEach(() => {
  vi.useFakeTimers();
  page = Object.assign(new EventTarget(), { visibilityState: "visible" });
  vi.stubGlobal("document", page);
});

afterEach(() => {
  client?.close();
  vi.unstubAllGlobals();
  vi.useRealTimers();
});

function open(options) {
  socket = new FakeSocket("ws://a:1/v1/ws");
  client = connect("a:1", { ...options, openSocket: () => socket });
  socket.open();
  socket.receive({ op: "hello", protocol: 1, cluster: "c", revision: 0 });
}

/** Answers the last subscribe with a snapshot, and returns all that was sent since the last time. */
function serve(revision) {
  const sent = socket.sent.splice(0);
  const { id } = sent.at(-1);
  const members = { m: { columns: ["x"], rows: [[revision]] } };
  socket.receive({ op: "subscribed", id, revision });
  socket.receive({ op: "snapshot", id, revision, time: Date.now(), fingerprint: "f", members });
  return sent;
}

function turn(visibilityState, seconds = 0) {
  page.visibilityState = visibilityState;
  page.dispatchEvent(new Event("visibilitychange"));
  for (let second = 0; second < seconds; second++) {
    vi.advanceTimersByTime(1000);
    socket.receive({ op: "alive" });
  }
}

test("a hidden page's group is slowed, and is not live when shown until it has caught up", () => {
  open();
  const group = client.watch(MEMBERS, () => {});
  serve(1);

  turn("hidden", 10);
  expect(serve(2)).toMatchObject([{ op: "unsubscribe" }, { after: 1, every_ms: 5000 }]);
  expect(group.state.live).toBe(true);

  turn("visible");
  expect(group.state).toMatchObject({ revision: 2, live: false });
  expect(serve(3).at(-1)).not.toHaveProperty("every_ms");
  expect(group.state).toMatchObject({ revision: 3, live: true });
});

test("a glance at another tab changes nothing", () => {
  open();
  client.watch(MEMBERS, () => {});
  serve(1);
  turn("hidden", 9);
  turn("visible", 20);
  expect(socket.sent).toEqual([]);
});

test("groups that are slow or paused already, and change feeds, are left alone", () => {
  open();
  client.watch(MEMBERS, () => {}, undefined, { everyMs: 5000 });
  client.watch(MEMBERS, () => {}).pause();
  client.changes(0, () => {});
  socket.sent.length = 0;
  turn("hidden", 10);
  turn("visible");
  expect(socket.sent).toEqual([]);
});

test("hiddenEveryMs of 0 keeps a hidden page at full speed, and a bad one is refused", () => {
  open({ hiddenEveryMs: 0 });
  client.watch(MEMBERS, () => {});
  serve(1);
  turn("hidden", 20);
  expect(socket.sent).toEqual([]);
  expect(() => connect("a:1", { hiddenEveryMs: 60_001 })).toThrow(/hiddenEveryMs/);
});
