// Requests with one right answer each. A probe records what it wanted beside what it got.
import { setTimeout as sleep } from "node:timers/promises";
import { note, now } from "./record.js";
import { mint, signingKey } from "./tokens.js";
import { json, times } from "./values.js";
import { Connection, http, post } from "./wire.js";

/** In `want`, `{has}` stands for a string that holds it, and `{from, to}` for a number in that range. */
export function expect(promise, name, got, want) {
  const fields = Object.keys(want).map((key) => [key, got[key] ?? null]);
  note("probe", { promise, name, want, got: Object.fromEntries(fields) });
}

const group = (query, params) => ({ members: { m: { query, params } } });
const put = (options) => ({ do: [{ put: ["Probe", 1], ...options }] });
const trivial = (count) => ({
  members: Object.fromEntries(times(count, (i) => [`m${i}`, { query: "RETURN 1" }])),
});
const BIGGEST = { $int: "9223372036854775807" };

/** Each has a name, a request, and the code, the HTTP status and a word of its refusal. */
const REFUSALS = {
  errors: [
    ["a misspelt guard", "commit", { iff: [], ...put() }, "bad_request", 400, "iff"],
    ["a misspelt option", "commit", put({ sett: {} }), "bad_request", 400, "sett"],
    ["setting the id", "commit", put({ set: { id: 2 } }), "bad_request", 400, "id"],
    ["a map as a property", "commit", put({ set: { a: { b: 1 } } }), "bad_request", 400, "set"],
    ["two open ends", "commit", { do: [{ unlink: [null, "E", null] }] }, "bad_request", 400, "do"],
    ["overflow", "commit", put({ set: { n: BIGGEST }, add: { n: 1 } }), "bad_value", 409],
    ["a failed guard", "commit", { if: [{ exists: ["No", 1] }], ...put() }, "guard_failed", 409],
    ["a past deadline", "commit", { deadline: 1, ...put() }, "expired", 410],
    ["another cluster", "commit", { cluster: "0123", ...put() }, "wrong_cluster", 409],
    ["another cluster's read", "query", { cluster: "0123", ...trivial(1) }, "wrong_cluster", 409],
    ["bad syntax", "query", group("MATCH (n)\nRETURN n n"), "bad_query", 400, "line 2"],
    ["a missing parameter", "query", group("RETURN $gone"), "bad_query", 400, "gone"],
    ["a write", "query", group("CREATE (n:A)"), "unsupported", 400, "CREATE"],
    ["no bound", "query", group("MATCH (a)-[*]-()-[*]-() RETURN a"), "unsupported", 400, "bound"],
    ["rand()", "query", group("RETURN rand()"), "unsupported", 400, "rand"],
    ["a far revision", "query", { min: 1e12, wait_ms: 10, ...trivial(1) }, "behind", 503],
  ],
  limits: [
    ["1,001 members", "query", trivial(1001), "too_large", 413],
    ["a long label", "commit", { do: [{ put: ["L".repeat(257), 1] }] }, "too_large", 413],
    ["a long id", "commit", { do: [{ put: ["L", "é".repeat(513)] }] }, "too_large", 413],
    ["brackets", "query", group(`RETURN ${"[".repeat(51)}${"]".repeat(51)}`), "too_large", 413],
    ["a long text", "query", group(`RETURN '${"x".repeat(262_144)}'`), "too_large", 413],
    ["a long chain", "query", group("MATCH (a)-[*33..34]->(b) RETURN a"), "unsupported", 400],
  ],
};

const MIXED = "UNWIND [2, null, 'b', 1.0, 1, true] AS x";

/** Queries, with the text of their rows. */
const VALUES = [
  [`${MIXED} RETURN collect(x)`, '[[[2,"b",1.0,1,true]]]'],
  [`${MIXED} WITH x ORDER BY x RETURN collect(x)`, '[[["b",true,1,1.0,2]]]'],
  ["UNWIND [1, 3, 2, 3] AS x WITH x ORDER BY x DESC RETURN DISTINCT x LIMIT 2", "[[3],[2]]"],
  ["UNWIND [2, 1] AS x UNWIND [x, 0] AS y RETURN y", "[[2],[0],[1],[0]]"],
  ["RETURN date('2027-01-31') + duration('P1M')", '[[{"$date":"2027-02-28"}]]'],
  ["UNWIND ['😀', '～'] AS x RETURN size(x), x < '😀' ORDER BY x", "[[1,true],[1,false]]"],
  ["UNWIND [1e100, 1.0, -1e100] AS x RETURN sum(x)", "[[1.0]]"],
  ["UNWIND [1.0, 1] AS x RETURN DISTINCT x", "[[1]]"],
  ["UNWIND [0, 2, 5] AS n WITH n WHERE 10 / n > 2 AND n <> 0 RETURN n", "[[2]]"],
  ["RETURN 9007199254740993, 0.0 / 0.0", '[[{"$int":"9007199254740993"},{"$double":"NaN"}]]'],
  ["RETURN 5 = 5.0, 17 = '17', null = null, 7 / 2", "[[true,false,null,3]]"],
  ["UNWIND [1, 2] AS x WITH DISTINCT x + 1 AS x WHERE x + 1 = 3 RETURN x", "[[2]]"],
  ["RETURN toInteger('9007199254740993'), toInteger('٣')", '[[{"$int":"9007199254740993"},null]]'],
];

async function connect(url, token) {
  const connection = new Connection(url, "probe", token, 30_000);
  await connection.hello;
  return connection;
}

async function requests({ token }, url) {
  const connection = await connect(url, token);
  const age = now() - (await connection.hello).time;
  expect("status", "the time in hello", { age }, { age: { from: -250, to: 1250 } });
  const ask = (body) => http(`${url}/v1/query`, token, json(body));
  for (const [promise, refusals] of Object.entries(REFUSALS)) {
    for (const [name, op, body, code, status, has = ""] of refusals) {
      expect(promise, name, await connection.request(op, body), { code, message: { has } });
      expect(promise, name, await post(url, "probe", token, op, body), { code, status });
    }
  }
  for (const [text, id] of [["{"], ['{"op":"query","id":-1,"min":0,"min":0}', -1]]) {
    connection.sendUnrecorded(text);
    expect("errors", text, await connection.answer(id), { code: "bad_request" });
  }
  expect("limits", "1,000 members", await ask(trivial(1000)), { status: 200 });
  for (const [query, has] of VALUES) {
    expect("values", query, await ask(group(query)), { text: { has: `"rows":${has}` } });
  }
  const asked = now();
  const { code } = await ask({ at: 1e12, wait_ms: 300, ...trivial(1) });
  const waited = { code, ms: now() - asked };
  expect("errors", "wait_ms", waited, { code: "behind", ms: { from: 295, to: 1800 } });
  const feed = await connection.request("changes", { after: 1e12 });
  expect("errors", "a feed from another history", feed, { code: "bad_request" });
  const status = await http(`${url}/v1/status`, token);
  const { cluster, node } = status;
  expect("status", "hello", await connection.hello, { op: "hello", protocol: 1, cluster, node });
  expect("status", "a refusal takes no revision", status, { revision: 1 });
  expect("status", "status", status, { ready: true, groups: { from: 0, to: 1e6 } });
  for (const method of ["HEAD", "OPTIONS"]) {
    expect("status", method, await fetch(`${url}/readyz`, { method }), { status: 200 });
  }
  expect("status", "metrics", await http(`${url}/metrics`, token), { text: { has: "_ready 1" } });
  connection.close();
}

/** Requests that cost a node much. */
export async function heavyRequests({ urls, token }) {
  const send = (op, body) => http(`${urls.at(-1)}/v1/${op}`, token, json(body), 60_000);
  const rows = async (n) =>
    (await send("query", group(`UNWIND range(1, ${n}) AS x RETURN x`))).members?.m;
  expect("limits", "most rows", (await rows(100_000))?.rows ?? [], { length: 100_000 });
  expect("limits", "too many rows", (await rows(100_001))?.error ?? {}, { code: "too_many_rows" });
  const changes = { do: Array(1_000_001).fill({ put: ["a", 1] }) };
  expect("limits", "too many changes", await send("commit", changes), { code: "too_large" });
  const huge = put({ set: { text: "x".repeat(1 << 24) } });
  expect("limits", "a huge request", await send("commit", huge), { code: "too_large" });
  const loops = times(3, (i) => `UNWIND range(1, 100000) AS x${i}`).join(" ");
  const runaway = await send("query", group(`${loops} RETURN sum(x0 + x1 + x2)`));
  expect("limits", "a runaway query", runaway, { code: "too_expensive", status: 422 });
}

async function heartbeats({ token }, url) {
  const connection = await connect(url, token);
  let last = now();
  for (let i = 0; i < 4; i++) {
    const heard = new Promise((resolve) => Object.assign(connection, { onMessage: resolve }));
    const beat = { ...(await Promise.race([heard, sleep(3000, {})])), ms: now() - last };
    expect("heartbeat", url, beat, { op: "alive", ms: { from: 400, to: 1250 } });
    last = now();
  }
  connection.close();
}

/** With no writer at work, the cluster must commit by itself. */
async function clock({ urls, token }) {
  const connection = await connect(urls.at(-1), token);
  const pushes = [];
  connection.onMessage = (push) => push.members && pushes.push({ ...push, t: now() });
  const { time } = await connection.request("query", group("RETURN timestamp()"));
  expect("clock", "a fresh read", { age: now() - time }, { age: { from: -250, to: 1250 } });
  const due = now() + 1300;
  await connection.request("subscribe", group("RETURN timestamp() > $due", { due }), 100);
  await sleep(2800);
  const crossed = pushes.find((push) => json(push.members).includes("[true]"));
  const delays = { push: crossed?.t - due, time: crossed?.time - due };
  expect("clock", "a threshold", delays, {
    push: { from: 0, to: 1250 },
    time: { from: 1, to: 1000 },
  });
  await connection.request("subscribe", group("RETURN timestamp()"), 101);
  await sleep(3200);
  const ticks = pushes.filter((push) => push.id === 101 && push.op === "delta");
  expect("clock", "one push a second", ticks, { length: { from: 1, to: 4 } });
  connection.close();
}

/** One writer's commits arrive out of order, each through another node. */
async function follows({ urls, token }) {
  const steps = [
    ["before the one that it follows", 2, 1, { code: "out_of_order", status: 409 }],
    ["the first", 1, 0, { op: "committed" }],
    ["sent again in order", 2, 1, { op: "committed" }],
    ["after one that was given up", 4, 0, { op: "committed" }],
    ["the one that was given up", 3, 2, { code: "expired" }],
  ];
  for (const [i, [name, seq, earlier, want]] of steps.entries()) {
    const body = { writer: "orderly", seq, follows: earlier, ...put({ set: { seq } }) };
    expect(
      "follows",
      name,
      await post(urls[i % urls.length], "probe", token, "commit", body),
      want,
    );
  }
}

/** A group that asks for few pushes, under a commit every 50 ms. */
async function fewerPushes({ urls, token }) {
  const connection = await connect(urls.at(-1), token);
  const pushes = [];
  connection.onMessage = (push) => push.members && pushes.push(push);
  const began = now();
  const watched = group("MATCH (p:Probe {id: 1}) RETURN p.tick");
  await connection.request("subscribe", { ...watched, every_ms: 500 });
  let last;
  for (let tick = 0; tick < 20; tick++) {
    last = await post(urls[0], "probe", token, "commit", put({ set: { tick } }));
    await sleep(50);
  }
  await sleep(1600);
  const most = 1 + Math.floor((now() - began) / 500);
  expect("every-ms", "pushes", pushes, { length: { from: 2, to: most } });
  expect("every-ms", "the last push", pushes.at(-1) ?? {}, { revision: last.revision });
  connection.close();
}

/** What a group hears when no commit comes. */
async function stillGroups({ urls, token }) {
  const [here, there] = await Promise.all([urls[0], urls.at(-1)].map((url) => connect(url, token)));
  const hears = async (name, connection, request, ops) => {
    const heard = [];
    connection.onMessage = (message) => message.id === request.id && heard.push(message);
    connection.send(request);
    await sleep(600);
    expect("still", name, { ops: heard.map((m) => m.code ?? m.op).join() }, { ops });
    return heard.at(-1);
  };
  const subscribe = (id, more) => ({ op: "subscribe", id, ...trivial(1), ...more });
  const { revision: after, fingerprint } = await hears(
    "start",
    here,
    subscribe(1),
    "subscribed,snapshot",
  );
  await Promise.all([
    hears("sync to the same revision", here, { op: "sync", id: 1, min: after }, ""),
    hears("resume", there, subscribe(1, { after, fingerprint }), "subscribed"),
  ]);
  await Promise.all([
    hears(
      "resume too far",
      here,
      subscribe(2, { after: 1e12, fingerprint, wait_ms: 50 }),
      "behind",
    ),
    hears(
      "resume other members",
      there,
      subscribe(2, { after, fingerprint, ...trivial(2) }),
      "subscribed,snapshot",
    ),
  ]);
  await hears("modify", there, { op: "modify", id: 2, drop: ["m1"] }, "delta");
  for (const connection of [here, there]) connection.close();
}

async function tokens(target) {
  const [url] = target.urls;
  const keyOf = (role) => signingKey(target, role);
  const [readKey, writeKey] = await Promise.all(["read", "write"].map(keyOf));
  const reader = mint(readKey, "read", 60);
  const read = json({ min: 0, ...trivial(1) });
  const refused = json({ deadline: 1, ...put() });
  for (const [name, path, token, body, status] of [
    ["no token", "/v1/query", null, read, 401],
    ["no token for status", "/v1/status", null, undefined, 401],
    ["no token for metrics", "/metrics", null, undefined, 401],
    ["no token for readiness", "/readyz", null, undefined, 200],
    ["a reader reads", "/v1/query", reader, read, 200],
    ["a reader commits", "/v1/commit", reader, refused, 403],
    ["a writer commits", "/v1/commit", mint(writeKey, "write", 60), refused, 410],
    ["a writer backs up", "/v1/backup", mint(writeKey, "write", 60), undefined, 403],
    ["an expired token", "/v1/query", mint(readKey, "read", -2), read, 401],
    ["exp in milliseconds", "/v1/query", mint(readKey, "read", now()), read, 401],
    ["another role's key", "/v1/commit", mint(readKey, "write", 60), refused, 401],
  ]) {
    expect("tokens", name, await http(url + path, token, body), { status });
  }
  const [lapsing, renewed] = await Promise.all(
    times(2, () => connect(url, mint(readKey, "read", 2))),
  );
  renewed.sendUnrecorded(json({ op: "auth", token: reader }));
  expect("tokens", "a reader's socket", await renewed.request("commit", put()), {
    code: "forbidden",
  });
  await sleep(4500);
  expect("tokens", "a token lapses", lapsing, { isOpen: false });
  expect("tokens", "a token is renewed", renewed, { isOpen: true });
  for (const connection of [lapsing, renewed]) connection.close();
}

/** The probes that need a healthy cluster with no other client. */
export async function calmProbes(target) {
  await Promise.all(target.urls.map((url) => requests(target, url)));
  await Promise.all([
    stillGroups(target).then(() => clock(target)),
    target.secretFile && tokens(target),
    ...target.urls.map((url) => heartbeats(target, url)),
  ]);
  await follows(target);
  await fewerPushes(target);
}
