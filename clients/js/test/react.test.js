import { Activity, createElement as h, StrictMode } from "react";
import { act, create } from "react-test-renderer";
import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { connect, records, unchanged } from "../src/index.js";
import {
  GroupProvider,
  useConnection,
  useGroup,
  useOptimisticEdits,
  usePages,
  useQuery,
} from "../src/react.js";
import { FakeSocket } from "./fake-socket.js";

globalThis.IS_REACT_ACT_ENVIRONMENT = true;

let socket;
let client;
let page;
let revision;
/** The group that the node has: its id, its members and the count of its modifies. */
let group;

beforeEach(() => {
  vi.useFakeTimers();
  vi.spyOn(console, "error").mockReturnValue();
  socket = new FakeSocket("ws://a:1/v1/ws");
  vi.spyOn(socket, "send");
  client = connect("a:1", { openSocket: () => socket });
  revision = 1;
  socket.open();
  socket.receive({ op: "hello", protocol: 1, cluster: "c", revision });
});

afterEach(async () => {
  await act(async () => page.unmount());
  page = undefined;
  client.close();
  vi.useRealTimers();
});

const receive = (message) => act(async () => socket.receive(message));

/** A member's one row repeats its parameter. */
function push(op, set, more) {
  const results = Object.entries(set).map(([name, { params }]) => [
    name,
    { columns: ["x"], rows: [[params.x]] },
  ]);
  const members = Object.fromEntries(results);
  return receive({
    op,
    id: group.id,
    base: revision,
    revision: ++revision,
    time: 1,
    members,
    ...more,
  });
}

/** A client times its link, whenever it sees fit, by ending a group that it never asked for. */
function isProbe({ op, id }) {
  const requests = () => socket.send.mock.calls.map(([text]) => JSON.parse(text));
  return op === "unsubscribe" && !requests().some((it) => it.op === "subscribe" && it.id === id);
}

/** Answers as a node that refuses the query "BAD" would, and returns the ops that groups sent. */
async function serve(most = Infinity) {
  const ops = [];
  while (socket.sent.length > 0 && ops.length < most) {
    const { op, id, members, set = members, drop } = socket.sent.shift();
    if (isProbe({ op, id })) {
      await receive({ op: "unsubscribed", id });
      continue;
    }
    ops.push(op);
    if (Object.values(set ?? {}).some(({ query }) => query === "BAD")) {
      await receive({ op: "error", id, request: op, code: "bad_query", message: "" });
    } else if (
      op === "modify" &&
      Object.keys({ ...group.members, ...set }).length === drop.length
    ) {
      await receive({ op: "error", id, request: op, code: "bad_request", message: "" });
    } else if (op === "subscribe") {
      group = { id, members, version: 0 };
      await receive({ op: "subscribed", id });
      await push("snapshot", set);
    } else if (op === "modify") {
      for (const name of drop) delete group.members[name];
      Object.assign(group.members, set);
      await push("delta", set, { version: ++group.version });
    }
  }
  return ops;
}

const show = (element) =>
  act(async () => {
    if (page) page.update(element);
    else page = create(element);
  });
const shown = () => [page.toJSON()].flat();
const provided = (...panels) => h(StrictMode, null, h(GroupProvider, { client }, ...panels));

function Alone({ x, query = "Q" }) {
  const { state, error } = useGroup(client, { m: { query, params: { x } } });
  return (
    error?.code ?? (state ? `${state.members.m.rows}${state.live ? "" : " stale"}` : "loading")
  );
}

const Status = () => useConnection().status;

let optimistic;

function Panel({ x, query = "Q", paused }) {
  const result = useQuery(query, { x }, { paused });
  const { rows, revision, live, error } = result;
  ({ optimistic } = result);
  if (error || !rows) return error?.code ?? "loading";
  return `${rows.map((row) => row.x)}@${revision}${live ? "" : " stale"}`;
}

function Row({ x, rendered }) {
  const { rows, live } = useQuery("Q", { x });
  rendered.push(x);
  return `${rows?.[0].x}${live ? "" : " stale"}`;
}

const panel = (x, more) => h(Panel, { key: x, x, ...more });

test("without a provider, the hook follows its members by value", async () => {
  await show(h(Alone, { x: 1 }));
  expect([shown(), await serve(), shown()]).toEqual([["loading"], ["subscribe"], ["1"]]);
  await show(h(Alone, { x: 1 }));
  expect(await serve()).toEqual([]);
  await show(h(Alone, { x: 2 }));
  expect([shown(), await serve(), shown()]).toEqual([["1 stale"], ["modify"], ["2"]]);
  await show(h(Alone, { x: 2, query: "BAD" }));
  await serve();
  expect(shown()).toEqual(["bad_query"]);
});

test("a group that was closed while hidden is not shown as live", async () => {
  const hidden = (mode) => h(Activity, { mode }, h(Alone, { x: 1 }));
  await show(hidden("visible"));
  await serve();
  await show(hidden("hidden"));
  expect(await serve()).toEqual(["unsubscribe"]);
  await show(hidden("visible"));
  expect([shown(), await serve(), shown()]).toEqual([["loading"], ["subscribe"], ["1"]]);
});

test("components share one group, and equal queries one member", async () => {
  await show(provided(panel(1), panel(2), panel(1, { key: "twin" }), h(Alone, { x: 2 })));
  expect([await serve(), shown()]).toEqual([["subscribe"], ["1@2", "2@2", "1@2", "2"]]);
  expect(Object.keys(group.members)).toHaveLength(2);
  await show(provided(panel(1), panel(3)));
  expect([shown(), await serve(), shown()]).toEqual([
    ["1@2", "loading"],
    ["modify"],
    ["1@3", "3@3"],
  ]);
  expect(Object.keys(group.members)).toHaveLength(2);
  await show(provided());
  expect(await serve()).toEqual(["unsubscribe"]);
});

test("a refused query fails only its component, at the start and later", async () => {
  const bad = (x) => panel(x, { query: "BAD" });
  await show(provided(panel(1), bad(2), panel(3)));
  await serve();
  expect(shown()).toEqual([`1@${revision}`, "bad_query", `3@${revision}`]);
  await show(provided(panel(1), panel(4), bad(5), panel(6)));
  await serve();
  expect(shown()).toEqual([`1@${revision}`, `4@${revision}`, "bad_query", `6@${revision}`]);
});

test("queries past the group's limit are refused at once, and join when there is room", async () => {
  const list = (from) => provided(Array.from({ length: 1500 - from }, (_, i) => panel(from + i)));
  await show(list(0));
  expect(shown().slice(999, 1001)).toEqual(["loading", "too_large"]);
  expect([await serve(), shown()[999], shown()[1499]]).toEqual([
    ["subscribe"],
    "999@2",
    "too_large",
  ]);
  await show(list(1400));
  expect([await serve(), shown()[0], shown()[99]]).toEqual([["modify"], "1400@3", "1499@3"]);
});

test("a push renders only the components whose rows changed, or that read the revision", async () => {
  const rendered = [];
  const row = (x) => h(Row, { x, rendered });
  await show(h(GroupProvider, { client }, row(1), row(2), panel(3)));
  await serve();
  rendered.length = 0;
  await push("delta", { [Object.keys(group.members)[1]]: { params: { x: "new" } } });
  expect([rendered, shown()]).toEqual([[2], ["1", "new", "3@3"]]);
  await receive({ op: "lagging", id: group.id, ms: 2000 });
  expect(shown()).toEqual(["1 stale", "new stale", "3@3 stale"]);
});

/** Answers every subscribe with `overloaded` for some seconds, and returns the last one's size. */
async function refuseRoom(seconds) {
  let size;
  for (let tenths = 0; tenths < 10 * seconds; tenths++) {
    for (const { op, id, members } of socket.sent.splice(0)) {
      if (op !== "subscribe" || id === other.id) continue;
      size = Object.keys(members).length;
      await receive({ op: "error", id, code: "overloaded", message: "" });
    }
    await receive({ op: "alive" });
    await act(() => vi.advanceTimersByTimeAsync(100));
  }
  return size;
}

/** Another group, for whose sake the client stays with a node that has no room. */
let other;

async function openOther() {
  client.watch({ m: { query: "Q", params: { x: 0 } } }, () => {});
  await serve();
  other = group;
}

test("panels that have gone are not asked for by a group that finds no room", async () => {
  await openOther();
  await show(provided(panel(1), panel(2)));
  expect(await refuseRoom(3)).toBe(2);
  await show(provided(panel(1)));
  expect(await refuseRoom(3)).toBe(1);
});

test("nor by one that had a state, and finds no room to resume", async () => {
  await openOther();
  await show(provided(panel(1), panel(2)));
  await serve();
  await receive({ op: "error", id: group.id, code: "overloaded", message: "" });
  await show(provided(panel(1)));
  expect([await refuseRoom(3), shown()]).toEqual([1, ["1@3 stale"]]);
});

test("a group that starts over first takes back what it showed, without a panel that waits", async () => {
  await openOther();
  await show(provided(panel(1), panel(2)));
  await serve();
  await receive({ op: "error", id: group.id, code: "overloaded", message: "" });
  await show(provided(panel(1), panel(3)));
  expect(await refuseRoom(3)).toBe(1);
  await act(() => vi.advanceTimersByTimeAsync(500));
  await serve(1);
  expect(shown()).toEqual(["1@4", "loading"]);
  expect([await serve(), shown()]).toEqual([["modify"], ["1@5", "3@5"]]);
});

test("a group that ends first takes back what it showed, without a panel that waits", async () => {
  await openOther();
  await show(provided(panel(1)));
  await serve();
  await show(provided(panel(1), panel(3)));
  socket.sent.length = 0;
  await receive({ op: "error", id: group.id, request: "modify", code: "overloaded", message: "" });
  await receive({ op: "error", id: group.id, code: "unsupported", message: "" });
  await act(() => vi.advanceTimersByTimeAsync(1000));
  await serve(1);
  expect(shown()).toEqual(["1@4", "loading"]);
  expect([await serve(), shown()]).toEqual([["modify"], ["1@5", "3@5"]]);
});

test.each([
  ["has just been mounted", false],
  ["has just changed its parameter", true],
])("a group that ends comes back without a panel that finds no room and %s", async (_, changes) => {
  const panels = (x) => provided(panel(1), h(Panel, { key: "large", x }));
  await openOther();
  await show(provided(panel(1)));
  await serve();
  await show(panels(2));
  socket.sent.length = 0;
  if (changes) {
    await receive({
      op: "error",
      id: group.id,
      request: "modify",
      code: "overloaded",
      message: "",
    });
  }
  await receive({ op: "error", id: group.id, code: "unsupported", message: "" });
  if (changes) await show(panels(3));
  for (let ms = 0; ms < 4000; ms += 100) {
    await receive({ op: "alive" });
    await act(() => vi.advanceTimersByTimeAsync(100));
    while (socket.sent.length > 0) {
      const { op, id, members, set = members ?? {} } = socket.sent[0];
      if (Object.values(set).every(({ params }) => params.x === 1)) {
        await serve(1);
      } else {
        socket.sent.shift();
        await receive({ op: "error", id, request: op, code: "overloaded", message: "" });
      }
    }
  }
  expect(shown()).toEqual(["1@4", "loading"]);
});

test("a panel whose parameter has just changed keeps its rows when the group ends", async () => {
  const panels = (x) => provided(panel(1), h(Panel, { key: "other", x }));
  await show(panels(2));
  await serve();
  await show(panels(3));
  socket.sent.length = 0;
  await receive({ op: "error", id: group.id, code: "unsupported", message: "" });
  await act(() => vi.advanceTimersByTimeAsync(1000));
  expect(shown()).toEqual(["1@2 stale", "2@2 stale"]);
  await serve(1);
  expect(shown()).toEqual(["1@3", "3@3"]);
});

test("a group that is only slow does not start over", async () => {
  await show(provided(panel(1), panel(2)));
  await show(provided(panel(1)));
  await act(() => vi.advanceTimersByTimeAsync(1500));
  expect(await serve()).toEqual(["subscribe", "modify"]);
});

test("panels that have gone give up their room if there is none for the new ones", async () => {
  await show(provided(panel(1), panel(2)));
  await serve();
  await show(provided(panel(1), panel(3)));
  socket.sent.length = 0;
  await receive({ op: "error", id: group.id, request: "modify", code: "overloaded", message: "" });
  await act(() => vi.advanceTimersByTimeAsync(1000));
  expect(socket.sent).toMatchObject([{ drop: [expect.any(String)] }]);
  expect(socket.sent[0].set).toEqual({});
  expect([await serve(), shown()]).toEqual([
    ["modify", "modify"],
    ["1@4", "3@4"],
  ]);
});

test("a group whose panels have all gone is closed to make room for the new ones", async () => {
  await show(provided(panel(1)));
  await serve();
  await show(provided(panel(2)));
  socket.sent.length = 0;
  await receive({ op: "error", id: group.id, request: "modify", code: "overloaded", message: "" });
  await act(() => vi.advanceTimersByTimeAsync(1000));
  await show(provided(panel(1), panel(2)));
  expect(shown()).toEqual(["loading", "loading"]);
  expect([await serve(), shown()]).toEqual([
    ["unsubscribe", "subscribe", "modify"],
    ["1@4", "2@4"],
  ]);
});

test("a group that a node ends is opened again", async () => {
  await show(provided(panel(1)));
  await serve();
  await receive({ op: "error", id: group.id, code: "too_expensive", message: "" });
  expect(shown()).toEqual(["1@2 stale"]);
  await act(() => vi.advanceTimersByTimeAsync(1000));
  expect([await serve(), shown()]).toEqual([["subscribe"], ["1@3"]]);
});

test("while parameters change, the old rows stay, stale, at the group's revision", async () => {
  const search = (x) => provided(panel(0), panel(x, { key: "search" }));
  await show(search("a"));
  await serve();
  await show(search("ab"));
  await show(search("abc"));
  await push("delta", {});
  expect(shown()).toEqual(["0@3", "a@3 stale"]);
  await serve(1);
  expect(shown()).toEqual(["0@4", "ab@4 stale"]);
  await serve();
  expect(shown()).toEqual(["0@5", "abc@5"]);
});

test("a paused query leaves the group, and keeps its rows until they are back", async () => {
  const pausing = (paused) => provided(panel(0), panel(1, { paused }));
  await show(pausing(false));
  await serve();
  await show(pausing(true));
  expect([await serve(), shown()]).toEqual([["modify"], ["0@3", "1@2 stale"]]);
  expect(Object.keys(group.members)).toHaveLength(1);
  await show(pausing(false));
  await push("delta", {});
  expect([shown()[1], await serve(), shown()]).toEqual(["1@2 stale", ["modify"], ["0@5", "1@5"]]);
});

test("a bad parameter and a closed client are errors, and the connection is named", async () => {
  await show(provided(h(Status), panel(1), panel(new Date("soon"), { key: "date" })));
  await serve();
  expect(shown()).toEqual(["connected", "1@2", "bad_request"]);
  await act(async () => client.close());
  expect(shown()).toEqual(["closed", "unavailable", "bad_request"]);
  await show(h(Alone, { x: 1 }));
  expect(shown()).toEqual(["unavailable"]);
});

test("an optimistic edit drops out at its commit's revision, or when the commit fails", async () => {
  await show(provided(panel(1)));
  await serve();
  const edit = (rows) => [...rows, { x: "mine" }];
  await act(async () => void optimistic(Promise.resolve({ revision: 4 }), edit));
  await push("delta", {});
  expect([shown(), await serve()]).toEqual([["1,mine@3"], ["sync"]]);
  await push("delta", {});
  expect(shown()).toEqual(["1@4"]);
  let refuse;
  await act(async () => void optimistic(new Promise((_, reject) => (refuse = reject)), edit));
  expect(shown()).toEqual(["1,mine@4"]);
  await act(async () => refuse(new Error("guard_failed")));
  expect(shown()).toEqual(["1@4"]);
});

test("an optimistic edit shows only on the rows of the parameters that it was made for", async () => {
  const turnTo = (x) => show(provided(panel(x, { key: "same" })));
  const add = (x) => (rows) => [...rows, { x }];
  const unanswered = new Promise(() => {});
  await turnTo(1);
  await serve();
  const ofFirst = optimistic;
  await act(async () => void ofFirst(unanswered, add("a")));
  await turnTo(2);
  await act(async () => void optimistic(unanswered, add("b")));
  expect(shown()).toEqual(["1,a@2 stale"]);
  await serve();
  await act(async () => void ofFirst(unanswered, add("c")));
  expect(shown()).toEqual(["2,b@3"]);
  await turnTo(1);
  await serve();
  expect(shown()).toEqual(["1,a,c@4"]);
});

const PAGED = "($after IS NULL OR sortsAfter([x], $after)) $until RETURN x ORDER BY x LIMIT $limit";
let editAll;
let list;
let editedState;

function Editor() {
  editAll = useOptimisticEdits();
  const { state } = useGroup({ m: { name: "named", params: { x: 4 } } });
  editedState = state;
  return state ? `${records(state.members.m).map(({ x }) => x)}` : null;
}

function List() {
  list = usePages(PAGED, { x: 3 }, { by: ["x"] });
  return `${list.rows?.map(({ x }) => x)}`;
}

function Other({ rendered }) {
  rendered();
  return `${useQuery("OTHER", { x: 5 }).rows?.map(({ x }) => x)}`;
}

test("one optimistic edit reaches every query and long list that it names, and no other", async () => {
  const rendered = vi.fn();
  const others = [List, Editor, Other].map((type) => h(type, { key: type.name, rendered }));
  await show(provided(panel(1), panel(2), ...others));
  await serve();
  const guards = unchanged(editedState);
  rendered.mockClear();
  const double = (rows, { x }) => [...rows, { x: 10 * x }];
  const targets = [{ query: "Q" }, { query: PAGED }, { name: "named" }];
  const commit = Promise.resolve({ revision: revision + 1 });
  const edits = targets.map((target) => ({ ...target, edit: double }));
  await act(async () => void editAll(commit, edits));
  await act(async () => void list.optimistic(commit, (rows) => rows.toReversed()));
  expect(shown()).toEqual([`1,10@${revision}`, `2,20@${revision}`, "30,3", "4,40", "5"]);
  expect(unchanged(editedState)).toEqual(guards);

  await push("delta", {});
  expect(shown()).toEqual([`1@${revision}`, `2@${revision}`, "3", "4", "5"]);
  expect(rendered).not.toHaveBeenCalled();
});

test("a paused component keeps an optimistic edit until its own rows hold the commit", async () => {
  const turn = (paused) => show(provided(panel(2), panel(1, { paused })));
  await turn(false);
  await serve();
  const commit = Promise.resolve({ revision: 3 });
  await act(async () => void optimistic(commit, (rows) => [...rows, { x: "mine" }]));
  await turn(true);
  await serve();
  expect(shown()).toEqual(["2@3", "1,mine@2 stale"]);
  await turn(false);
  await serve();
  expect(shown()).toEqual(["2@4", "1@4"]);
});

test("a query that turns too expensive is set again once, unless it has gone", async () => {
  const error = { code: "too_expensive", message: "" };
  const fail = (more) => {
    const [name] = Object.keys(group.members);
    return push("delta", {}, { members: { [name]: { error } }, ...more });
  };
  const wait = () => act(() => vi.advanceTimersByTimeAsync(1000));
  await show(provided(panel(1), panel(2)));
  await serve();
  await fail();
  expect(shown()).toEqual(["too_expensive", `2@${revision}`]);
  await wait();
  expect([await serve(), shown()]).toEqual([["modify"], [`1@${revision}`, `2@${revision}`]]);

  await fail();
  await wait();
  expect(socket.sent.splice(0).filter((it) => !isProbe(it))).toMatchObject([{ op: "modify" }]);
  await fail({ version: ++group.version });
  await wait();
  expect([await serve(), shown()]).toEqual([[], ["too_expensive", `2@${revision}`]]);

  await push("snapshot", group.members);
  await fail();
  await show(provided(panel(2)));
  await wait();
  await serve();
  await wait();
  await serve();
  expect(Object.values(group.members)).toEqual([{ query: "Q", params: { x: 2 } }]);
});

test("while the query that ended the group is looked for, the others keep their rows", async () => {
  await show(provided(...[1, 2, 3, 4].map((x) => panel(x, { query: x === 2 ? "OLD" : "Q" }))));
  await serve();
  await receive({ op: "error", id: group.id, code: "bad_query", message: "" });
  await act(() => vi.advanceTimersByTimeAsync(1000));
  const pages = new Set();
  while (socket.sent.length > 0) {
    socket.sent[0] = JSON.parse(JSON.stringify(socket.sent[0]).replace("OLD", "BAD"));
    await serve(1);
    pages.add(shown().join());
  }
  expect([...pages]).toEqual([
    "1@2 stale,2@2 stale,3@2 stale,4@2 stale",
    "1@2 stale,bad_query,3@2 stale,4@2 stale",
    `1@${revision},bad_query,3@${revision},4@${revision}`,
  ]);
});

test.for([0, 1, 2, 3, 4])(
  "a panel whose parameter changes %i answers into that search keeps its rows too",
  async (answers) => {
    const panels = (third) =>
      [1, 2, third, 4].map((x, key) => h(Panel, { key, x, query: x === 4 ? "OLD" : "Q" }));
    await show(provided(...panels(3)));
    await serve();
    await receive({ op: "error", id: group.id, code: "bad_query", message: "" });
    if (answers === 0) await show(provided(...panels(30)));
    await act(() => vi.advanceTimersByTimeAsync(1000));
    for (let served = 1; socket.sent.length > 0; served++) {
      socket.sent[0] = JSON.parse(JSON.stringify(socket.sent[0]).replace("OLD", "BAD"));
      if (served === answers) await show(provided(...panels(30)));
      await serve(1);
      expect(shown()).not.toContain("loading");
    }
    expect(shown()).toEqual([...[1, 2, 30].map((x) => `${x}@${revision}`), "bad_query"]);
  },
);

test("panels keep their old rows while the provider looks for a faulty query", async () => {
  const panels = (x) => [h(Panel, { x }), h(Panel, { x: x + 1 })];
  await show(provided(...panels(1)));
  await serve();

  await show(provided(...panels(3), h(Panel, { x: 0, query: "BAD" })));
  while ((await serve(1)).length > 0) expect(shown().slice(0, 2)).not.toContain("loading");

  expect(shown()).toEqual([`3@${revision}`, `4@${revision}`, "bad_query"]);
});

test("a panel that resumes doesn't go back to an earlier parameter that another one watches", async () => {
  const tree = (x, paused) => provided(h(Panel, { x: 1 }), h(Panel, { x, paused }));
  for (const step of [tree(1), tree(2), tree(2, true)]) {
    await show(step);
    await serve();
  }
  await show(tree(2));
  expect(shown()[1]).toMatch(/^2@\d+ stale$/);
});

test.for([
  ["is refused", (commit) => commit],
  ["has its error caught", (commit) => commit.catch(() => {})],
  ["gives its error as a result", (commit) => commit.catch((error) => error)],
])("an edit that works in place ends when its commit %s", async ([, wrap]) => {
  await show(provided(h(Panel, { x: 1 })));
  await serve();
  let refuse;
  const commit = wrap(new Promise((_, reject) => (refuse = reject)));
  function edit(rows) {
    if (rows.length === 1) rows.push({ x: 9 });
    return rows;
  }
  await act(async () => void optimistic(commit, edit));
  expect(shown()).toEqual(["1,9@2"]);
  await act(async () => refuse(new Error("refused")));
  expect(shown()).toEqual(["1@2"]);
});

const Written = ({ member }) => `${useGroup({ m: member }).state?.members.m.rows}`;

test("queries are equal in whatever order their parameters are written", async () => {
  const members = [
    { query: "Q", params: { x: 1, y: 2 } },
    { params: { y: 2, x: 1 }, query: "Q" },
  ];
  await show(provided(...members.map((member) => h(Written, { member }))));
  await serve();
  expect(shown()).toEqual(["1", "1"]);
  expect(Object.keys(group.members)).toHaveLength(1);
});

/** Connects as Ann, and returns a function that answers the client's next request for a token. */
async function signInAnn() {
  let give;
  client.close();
  socket = new FakeSocket("ws://a:1/v1/ws");
  vi.spyOn(socket, "send");
  const token = () => new Promise((resolve) => (give = resolve));
  client = connect("a:1", { token, openSocket: () => socket });
  async function signIn(sub) {
    const claims = { sub, exp: Date.now() / 1000 + 2 };
    await act(async () => give(`a.${btoa(JSON.stringify(claims))}.c`));
  }
  await signIn("ann");
  socket.open();
  socket.receive({ op: "hello", protocol: 1, cluster: "c", revision });
  return signIn;
}

test("the next user gets none of the former one's rows, refusals or edits", async () => {
  const signIn = await signInAnn();
  const tree = (paused) =>
    provided(h(Panel, { x: 2, paused }), h(Panel, { x: 3, query: "BAD" }), h(Panel, { x: 1 }));
  for (const paused of [false, true]) {
    await show(tree(paused));
    await serve();
  }
  await act(async () => void optimistic(new Promise(() => {}), (rows) => [...rows, { x: 9 }]));
  expect(shown().join(" ")).toMatch(/^2@\d+ stale bad_query 1,9@\d+$/);

  await act(() => vi.advanceTimersByTimeAsync(1000));
  await signIn("bob");
  expect(shown()).toEqual(["loading", "loading", "loading"]);
  expect((await serve()).slice(0, 3)).toEqual(["auth", "unsubscribe", "subscribe"]);
  expect(shown()).toEqual(["loading", "bad_query", `1@${revision}`]);
});

test("a new token for the same user leaves the rows alone", async () => {
  const signIn = await signInAnn();
  await show(provided(h(Panel, { x: 1 })));
  await serve();
  await act(() => vi.advanceTimersByTimeAsync(1000));
  await signIn("ann");
  expect(await serve()).toEqual(["auth"]);
  expect(shown()).toEqual(["1@2"]);
});

test("once a token has expired, only the components that showed its rows have them", async () => {
  await signInAnn();
  const tree = (key) => provided(h(Panel, { x: 1 }), h(Panel, { key, x: 1 }));
  await show(tree("ann"));
  await serve();
  await receive({ op: "error", code: "unauthorized", message: "the token has expired" });
  await show(tree("bob"));
  expect(shown()).toEqual(["1@2 stale", "loading"]);
});

test("a token that expires while no node can be reached leaves no rows for new components", async () => {
  await signInAnn();
  const tree = (key) => provided(h(Panel, { x: 1 }), h(Panel, { key, x: 1 }));
  await show(tree("ann"));
  await serve();
  await receive({ op: "error", code: "unavailable", message: "the node is stopping" });
  await show(tree("ann again"));
  expect(shown()).toEqual(["1@2 stale", "1@2 stale"]);
  await act(() => vi.advanceTimersByTimeAsync(3000));
  await show(tree("bob"));
  expect(shown()).toEqual(["1@2 stale", "loading"]);
});
