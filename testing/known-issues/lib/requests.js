// A client of the raw protocol, which hides nothing and sends nothing again by itself.
const WebSocket = require("ws");
const { PORT, sleep, until, list } = require("./harness");
const { http } = require("./nodes");

const CLOSED = { op: "error", code: "closed" };

function applyPush(group, push) {
  if (push.revision <= group.revision || (push.op === "delta" && push.base !== group.revision))
    throw Error("revisions out of order");
  if (push.op === "snapshot") group.rows = {};
  for (const [name, change] of Object.entries(push.members ?? {})) {
    if (change.rows || change.error) {
      group.rows[name] = change.rows ?? change;
      continue;
    }
    const rows = group.rows[name];
    for (const place of (change.remove ?? []).reverse()) rows.splice(place, 1);
    for (const [place, row] of change.add ?? []) rows.splice(place, 0, row);
    if (rows.length !== change.count) throw Error("bad count");
  }
  group.revision = push.revision;
}

function mustBeCommitted(answer) {
  if (answer.op !== "committed") throw Error(JSON.stringify(answer));
  return answer;
}

async function connect(port = PORT, token = undefined) {
  const ws = new WebSocket(`ws://127.0.0.1:${port}/v1/ws`, { maxPayload: 1 << 27 });
  const listeners = new Map();
  let lastId = 0;
  const send = (message) => c.closed || ws.send(JSON.stringify(message));
  const ask = (request) =>
    new Promise((resolve) => {
      if (c.closed) return resolve(CLOSED);
      const id = ++lastId;
      listeners.set(id, (answer) => {
        listeners.delete(id);
        resolve(answer);
      });
      send({ ...request, id });
    });
  /** A member's rows, or else the error. */
  async function rowsOf(member, more) {
    const answer = await ask({ op: "query", members: { m: member }, ...more });
    return answer.members?.m.rows ?? answer.members?.m.error ?? answer;
  }
  /** A group of one member, `m`. Its `ready` gives the group once that has `rows` or an `error`. */
  function subscribe(member, onPush) {
    const id = ++lastId;
    const group = { revision: -1, close: () => send({ op: "unsubscribe", id }) };
    group.ready = new Promise((resolve) =>
      listeners.set(id, (message) => {
        if (message.op === "error") group.error ??= message;
        else if (message.op === "snapshot" || message.op === "delta") {
          applyPush(group, message);
          onPush?.(group);
        } else return;
        resolve(group);
      }),
    );
    send({ op: "subscribe", id, members: { m: member } });
    return group;
  }
  const c = {
    ws,
    closed: false,
    ask,
    commit: (changes, more) => ask({ op: "commit", do: changes, ...more }),
    must: async (changes) => mustBeCommitted(await c.commit(changes)),
    /** Commits the changes that `make` gives for each number below `count`, so many numbers at a time. */
    async load(count, make, step = 10000) {
      for (let first = 0; first < count; first += step)
        await c.must(list(Math.min(step, count - first), (i) => make(first + i)).flat());
    },
    call: (name, params, more) => ask({ op: "commit", name, params, ...more }),
    read: (query, params, more) => rowsOf({ query, params }, more),
    readNamed: (name, params) => rowsOf({ name, params }),
    watch: (query, params, onPush) => subscribe({ query, params }, onPush),
    watchNamed: (name, params) => subscribe({ name, params }),
  };
  if (token) ws.on("open", () => send({ op: "auth", token }));
  await new Promise((resolve, reject) => {
    ws.once("message", resolve).on("error", reject);
    ws.once("close", () => reject(Error("the node closed the connection")));
  });
  ws.on("close", () => {
    c.closed = true;
    for (const listener of listeners.values()) listener(CLOSED);
  });
  ws.on("message", (bytes) => {
    const message = JSON.parse(bytes);
    listeners.get(message.id)?.(message);
  });
  return c;
}

/** Sends a request again while it is refused only for the moment, as the clients do. */
function settle(send, passing = ["overloaded", "unavailable"]) {
  const lasting = async () => {
    const answer = await send();
    return !passing.includes(answer.code) && answer;
  };
  return until(lasting, 60000, "a lasting answer");
}

/** One request, on a connection of its own. */
async function askOnce(n, request) {
  const c = await connect(n.port, n.token).catch(() => null);
  if (!c) return { code: "no connection" };
  const answer = await Promise.race([
    c.ask(request),
    sleep(20000).then(() => ({ code: "no answer" })),
  ]);
  c.ws.terminate();
  return answer;
}
const commit = (n, changes, more) => askOnce(n, { op: "commit", do: changes, ...more });
const mustCommit = async (n, changes, more) =>
  mustBeCommitted(await settle(() => commit(n, changes, more)));
async function read(n, query, more) {
  const { revision, members, code } = await askOnce(n, {
    op: "query",
    members: { m: { query } },
    ...more,
  });
  return { revision, rows: members?.m.rows, code: code ?? members?.m.error?.code };
}

/** Sends definitions, and gives the answer. A new cluster refuses them until its feature level has risen. */
const tryToDefine = (n, definitions) =>
  settle(
    () => http(n, "/v1/definitions", definitions),
    ["unsupported", "unavailable", "overloaded"],
  );

async function define(n, definitions) {
  const answer = await tryToDefine(n, definitions);
  if (answer.code) throw Error(JSON.stringify(answer));
}

const codeOf = (answer) =>
  answer.error?.code ?? answer.code ?? (typeof answer === "string" ? answer : "ok");

/** How many of the answers have each code. */
function tally(answers) {
  const counts = {};
  for (const code of answers.map(codeOf)) counts[code] = (counts[code] ?? 0) + 1;
  return counts;
}

module.exports = { connect, settle, commit, mustCommit, read, define, codeOf, tally };
