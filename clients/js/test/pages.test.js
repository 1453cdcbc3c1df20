import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { comparesOneKey, comparesOwnKey } from "../src/compared-key.js";
import { connect } from "../src/index.js";
import { Pages } from "../src/pages.js";
import { SharedGroup } from "../src/shared-group.js";
import { FakeSocket } from "./fake-socket.js";

const query = "$after $until $limit";
const searchable = "($after IS NULL OR [id] > $after) $until $limit";
const options = { by: ["id"], size: 2 };

let socket;
let client;
let revision;
let version;
let group;
let names;

beforeEach(() => {
  vi.useFakeTimers();
  socket = new FakeSocket("ws://a:1/v1/ws");
  client = connect("a:1", { openSocket: () => socket });
  revision = 1;
  version = 0;
  names = new Set();
  socket.open();
  socket.receive({ op: "hello", protocol: 1, cluster: "c", revision });
});

afterEach(() => {
  client.close();
  vi.useRealTimers();
});

async function nextRequest() {
  await vi.advanceTimersByTimeAsync(0);
  return socket.sent.shift();
}

const isBetween = (one, after, until) => (!after || one > after[0]) && (!until || one <= until[0]);

/** Answers the next subscribe or modify from a list with these ids. */
async function serve(ids, isInPage = isBetween) {
  const { op, id, members, set = members, drop } = await nextRequest();
  group = id;
  for (const name of drop ?? []) names.delete(name);
  for (const name of Object.keys(set ?? {})) names.add(name);
  const results = Object.entries(set ?? {}).map(([name, { params }]) => {
    const { after, until, limit } = params;
    const fits = (one) => isInPage(one, after, until);
    const asksForStrays = Array.isArray(after?.[0]);
    const between = ids.filter((one) => (asksForStrays ? one === null : fits(one ?? NaN)));
    const rows = between.slice(0, Number(limit.$int)).map((one) => [one]);
    return [name, { columns: ["id"], rows }];
  });
  if (op === "subscribe") socket.receive({ op: "subscribed", id });
  const kind = op === "subscribe" ? { op: "snapshot" } : { op: "delta", version: ++version };
  const push = { id, base: revision, revision: ++revision, time: 1 };
  socket.receive({ ...kind, ...push, members: Object.fromEntries(results) });
  await vi.advanceTimersByTimeAsync(0);
}

async function refuse(code) {
  const { op, id } = await nextRequest();
  socket.receive({ op: "error", id, request: op, code, message: code });
  await vi.advanceTimersByTimeAsync(0);
}

test("a list is one member until more is asked for", async () => {
  const states = [];
  const list = client.watchPages({ query }, options, (state) => states.push(state));
  await serve([1, 2, 3, 4]);

  expect(names.size).toBe(1);
  expect(socket.sent).toEqual([]);
  expect(states.at(-1)).toMatchObject({ rows: [{ id: 1 }, { id: 2 }], hasMore: true });

  list.loadMore();
  list.loadMore();
  do await serve([1, 2, 3, 4, 5, 6, 7]);
  while (socket.sent.length > 0);

  expect(states.at(-1).rows.map(({ id }) => id)).toEqual([1, 2, 3, 4]);
});

test("a list keeps its pages while a full node refuses the next", async () => {
  const states = [];
  const ids = [1, 2, 3, 4, 5];
  const list = client.watchPages({ query }, options, (state) => states.push(state));
  await serve(ids);
  list.loadMore();
  await serve(ids);

  await refuse("overloaded");
  await vi.advanceTimersByTimeAsync(1000);
  await (Object.keys(socket.sent[0].set).length > 0 ? refuse("overloaded") : serve([]));

  const rows = ids.slice(0, 4).map((id) => ({ id }));
  expect(states.at(-1)).toMatchObject({ rows, hasMore: true, live: true, revision });
  socket.drop(1006);
  expect(states.at(-1).live).toBe(false);
});

test("a list that has given up its old rows for new ones that find no room says so", async () => {
  const pages = new Pages(new SharedGroup(client));
  pages.start({ query, params: { typed: "a" } }, options);
  await serve([1, 2]);

  pages.start({ query, params: { typed: "b" } }, options);
  await refuse("overloaded");
  await vi.advanceTimersByTimeAsync(1000);
  expect(pages.getResult().noRoom?.code).toBe("overloaded");

  expect((await nextRequest()).op).toBe("unsubscribe");
  await serve([1]);
  expect(pages.getResult().noRoom).toBeUndefined();
});

test.for([
  [null, "bad_request"],
  ["text", "bad_request"],
  [6, 6],
])("a list whose last key is %s ends with %s", async ([key, expected]) => {
  const ends = [];
  const list = client.watchPages(
    { query },
    options,
    ({ rows, hasMore }) => (hasMore ? list.loadMore() : ends.push(rows.length)),
    ({ code }) => ends.push(code),
  );

  do await serve([1, 2, 3, 4, 5, key]);
  while (socket.sent.length > 0);

  expect([...new Set(ends)]).toEqual([expected]);
});

test.for([[null], ["text"]])("a list shows no row past one whose key is %s", async ([key]) => {
  const ids = [1, 2, 3, 4, 5, key, ...Array.from({ length: 20 }, (_, i) => 7 + i)];
  const codes = [];
  let most = 0;
  const list = client.watchPages(
    { query },
    options,
    ({ rows }) => {
      most = Math.max(most, rows.length);
      list.loadMore();
    },
    ({ code }) => codes.push(code),
  );

  do await serve(ids);
  while (socket.sent[0]?.op === "modify");

  expect(codes).toEqual(["bad_request"]);
  expect(most).toBeLessThanOrEqual(5);
});

test.for(["modify", "subscribe"])(
  "a list that is too costly uncut is read to its end, if its first error is of the %s",
  async (first) => {
    const requests = [first];
    const ends = [];
    const list = client.watchPages(
      { query: searchable },
      options,
      ({ rows, hasMore, live }) => (hasMore ? list.loadMore() : live && ends.push(rows.length)),
      ({ code }) => ends.push(code),
    );

    for (let turn = 0; turn < 100; turn++) {
      await vi.advanceTimersByTimeAsync(500);
      socket.receive({ op: "alive" });
      const { op, id, members, set = members } = socket.sent[0] ?? {};
      if (Object.values(set ?? {}).some(({ params }) => !params.until && params.limit.$int > 6)) {
        socket.sent.shift();
        const failure = { code: "too_expensive", message: "too many steps" };
        socket.receive({ op: "error", id, request: requests.pop() ?? op, ...failure });
      } else if (set) {
        if (members) version = 0;
        await serve([1, 2, 3, 4, 5, 6]);
      } else {
        socket.sent.shift();
      }
    }

    expect([...new Set(ends)]).toEqual([6]);
    expect(socket.sent).toEqual([]);
  },
);

test.for([
  [searchable, null],
  [searchable, 10],
  [query, 10],
])("a list that can't be checked gives an error: %s, ending in %s", async ([text, last]) => {
  const codes = [];
  const list = client.watchPages(
    { query: text },
    options,
    () => list.loadMore(),
    ({ code }) => codes.push(code),
  );
  const isCostly = ({ query, params }) => query.includes("any(") || params.limit.$int === "12";

  do {
    const members = Object.values(socket.sent[0]?.set ?? {});
    await (members.some(isCostly)
      ? refuse("too_expensive")
      : serve([1, 2, 3, 4, 5, 6, 7, 8, 9, last]));
  } while (socket.sent[0]?.op === "modify");

  expect(codes).toEqual(["bad_request"]);
});

test.for([
  ["is sound", isBetween, 12],
  ["leaves out each end", (id, after, until) => isBetween(id, after, until) && id !== until?.[0]],
  [
    "skips a tie after a late end",
    (id, a, u) => isBetween(id, a, u) && !(id === 7 && a?.[0] === 6),
  ],
])("a list by sortsAfter that %s loses no row in silence", async ([, isInPage, count]) => {
  const ids = Array.from({ length: 12 }, (_, i) => i + 1);
  const ends = [];
  const list = client.watchPages(
    { query: "sortsAfter([id], $after) sortsAfter([id], $until) $limit" },
    options,
    ({ rows, hasMore, live }) => {
      expect(rows.map(({ id }) => id)).toEqual(ids.slice(0, rows.length));
      if (live) hasMore ? list.loadMore() : ends.push(rows.length);
    },
    ({ code }) => ends.push(code),
  );

  do await serve(ids, isInPage);
  while (socket.sent[0]?.op === "modify");

  expect([...new Set(ends)]).toEqual([count ?? "bad_request"]);
});

test.for(["takes", "refuses"])(
  "a list notices a row that is lost later at a middle end, if a node %s it uncut",
  async (answer) => {
    const ids = Array.from({ length: 12 }, (_, i) => i + 1);
    const isInPage = (id, after, until) =>
      isBetween(id, after, until) && Math.floor(id) !== after?.[0];
    const asked = new Map();
    const ends = [];
    const list = client.watchPages(
      { query: "sortsAfter([day], $after) sortsAfter([day], $until) $limit" },
      options,
      ({ rows, hasMore, live }) => live && (hasMore ? list.loadMore() : ends.push(rows.length)),
      ({ code }) => ends.push(code),
    );
    await vi.advanceTimersByTimeAsync(0);
    while (socket.sent.length > 0) {
      const { members, set = members } = socket.sent[0];
      const entries = Object.entries(set ?? {});
      if (answer === "refuses" && entries.some(([, { params }]) => params.limit.$int === "6")) {
        await refuse("too_expensive");
      } else {
        for (const [name, { params }] of entries) asked.set(name, params);
        await serve(ids, isInPage);
      }
    }
    expect(new Set(ends.splice(0))).toEqual(new Set([12]));

    ids.splice(6, 0, 6.5);
    const members = [...names].map((name) => {
      const { after, until, limit } = asked.get(name);
      const found = ids.filter((id) => isInPage(id, after, until)).slice(0, Number(limit.$int));
      return [name, { columns: ["id"], rows: found.map((id) => [id]) }];
    });
    const push = { op: "delta", id: group, base: revision, revision: ++revision, time: 1 };
    socket.receive({ ...push, members: Object.fromEntries(members) });

    expect(ends).toEqual(["bad_request"]);
  },
);

test.for([
  ["[p.name, p.id]", "RETURN p.id AS id, p.name AS name", true],
  ["[name, id]", "RETURN DISTINCT name, id, size(x) AS n", true],
  ["[p.name]", "RETURN p.id AS id, p.name AS name", false],
  ["[p.name, p.id]", "RETURN p.id AS id, toLower(p.name) AS name", false],
  ["[p.name, p.id]", "WITH p.boss AS p RETURN p.id AS id, p.name AS name", false],
  ["[p.name + 'a', p.id]", "RETURN p.id AS id, p.name + 'b' AS name", false],
])("the text shows that %s is the key of %s: %s", ([key, rest, isShown]) => {
  const text = `MATCH (p) WHERE ($after IS NULL OR sortsAfter(${key}, $after))
    AND ($until IS NULL OR NOT sortsAfter(${key}, $until)) ${rest} ORDER BY name, id LIMIT $limit`;

  expect(comparesOwnKey(text, ["name", "id"])).toBe(isShown);
});

test.for([
  ["rising", "p.name ASC, id", true],
  ["falling", "name DESC, id DESCENDING", true],
  ["falling", "name DESC, id", false],
  ["rising", "name, id DESC", false],
  ["rising", "name, p.age, id", false],
  ["rising", "id, name", false],
])("the text shows that a %s key follows ORDER BY %s: %s", ([direction, order, isShown]) => {
  const [after, until] = ["$after", "$until"].map((end) =>
    direction === "rising" ? `[p.name, p.id], ${end}` : `${end}, [p.name, p.id]`,
  );
  const text = `MATCH (p) WHERE sortsAfter(${after}) AND NOT sortsAfter(${until})
    RETURN p.id AS id, p.name AS name ORDER BY ${order} LIMIT $limit`;

  expect(comparesOwnKey(text, ["name", "id"])).toBe(isShown);
});

test("a list with a key for each end gives an error if a node refuses it uncut", async () => {
  const ids = Array.from({ length: 12 }, (_, i) => i + 1);
  const ends = [];
  const list = client.watchPages(
    { query: "sortsAfter([day], $after) sortsAfter([id], $until) $limit" },
    options,
    ({ rows, hasMore, live }) => live && (hasMore ? list.loadMore() : ends.push(rows.length)),
    ({ code }) => ends.push(code),
  );
  await vi.advanceTimersByTimeAsync(0);

  while (ends.length === 0) {
    const { members, set = members } = socket.sent[0];
    const isCostly = Object.values(set ?? {}).some(({ params }) => params.limit.$int === "6");
    await (isCostly ? refuse("too_expensive") : serve(ids, isBetween));
  }

  expect(ends).toEqual(["bad_request"]);
});

test.for([
  ["[toLower(p.name), p.id]", "AND", "[toLower( p.name ),p.id]", true],
  ["[p.name, p.id]", "// it's the end, as [p.id]\n AND", "[p.name, p.id]", true],
  ["[p.name, p.id]", "AND", "[p.id]", false],
  ["[p.name + 'a b']", "AND", "[p.name + 'ab']", false],
  ["[p.id]", "WITH p.boss AS p WHERE", "[p.id]", false],
])("the text shows that %s %s %s are one key: %s", ([first, between, second, isShown]) => {
  const text = `MATCH (p) WHERE ($after IS NULL OR sortsAfter(${first}, $after)) ${between}
    ($until IS NULL OR NOT sortsAfter(${second}, $until)) RETURN p.id AS id LIMIT $limit`;

  expect(comparesOneKey(text)).toBe(isShown);
});

test("a list whose query puts every row before each end gives an error", async () => {
  const ids = Array.from({ length: 12 }, (_, i) => i + 1);
  const onError = vi.fn();
  const query = "sortsAfter([-id], $after) sortsAfter([-id], $until) $limit";
  const list = client.watchPages({ query }, options, () => list.loadMore(), onError);

  do await serve(ids, (_, after) => !after);
  while (socket.sent[0]?.op === "modify");

  expect(onError.mock.calls).toMatchObject([[{ code: "bad_request" }]]);
});

test("a list that is emptied shows that at the group's revision", async () => {
  const states = [];
  const list = client.watchPages({ query }, options, (state) => states.push(state));
  await serve([1, 2, 3]);
  list.loadMore();
  await serve([1, 2, 3]);

  const members = Object.fromEntries(
    [...names].map((name) => [name, { columns: ["id"], rows: [] }]),
  );
  socket.receive({
    op: "delta",
    id: group,
    base: revision,
    revision: ++revision,
    time: 1,
    members,
  });

  expect(states.at(-1)).toMatchObject({ rows: [], hasMore: false, live: true, revision });
});

test("a list's last state is stale once it has an error", async () => {
  const told = [];
  const list = client.watchPages(
    { query },
    options,
    ({ live }) => told.push(live),
    ({ code }) => told.push(code),
  );
  await serve([1, 2, 3]);
  list.loadMore();

  await refuse("too_expensive");
  await refuse("too_expensive");

  expect(told).toEqual([true, true, false, "too_expensive"]);
});

test("a listener that asks for more hears of it after it has returned", async () => {
  const drawn = [];
  const list = client.watchPages({ query }, options, ({ rows, live }) => {
    if (live) return;
    list.loadMore();
    drawn.push(rows.length);
  });
  await serve([1, 2, 3, 4, 5]);
  list.loadMore();
  await serve([1, 2, 3, 4, 5]);
  await serve([1, 2, 3, 4, 5]);

  socket.drop(1006);

  expect(drawn).toEqual([4, 5]);
});

test("a list keeps rows while its parameters change and change back", async () => {
  const pages = new Pages(new SharedGroup(client));
  const search = (typed) => pages.start({ query, params: { typed } }, options);
  search("a");
  await serve([1, 2]);

  search("ab");
  await vi.advanceTimersByTimeAsync(0);
  search("a");
  await serve([1]);

  expect(pages.getResult().state).toMatchObject({ rows: [{ id: 1 }], revision, live: false });
});

test("a client that closes while a list changes leaves no timer", async () => {
  const list = client.watchPages({ query }, options, () => {});
  await serve([1, 2, 3]);
  list.loadMore();
  await vi.advanceTimersByTimeAsync(0);

  client.close();
  await vi.advanceTimersByTimeAsync(5000);

  expect(vi.getTimerCount()).toBe(0);
});

test("a list that starts on a closed client is told so", async () => {
  const onError = vi.fn();
  client.close();

  client.watchPages({ query }, options, () => {}, onError);
  await vi.advanceTimersByTimeAsync(0);

  expect(onError.mock.calls).toMatchObject([[{ code: "unavailable" }]]);
});
