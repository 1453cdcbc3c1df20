// Each kind of request, with the answer that is right after history.js. A request takes a node and a tag.
const { connect, http, token } = require("../../known-issues/lib");
const { payment, tick } = require("./history");

const DEPOT = "MATCH (d:Depot) RETURN d.open";
const IS_OPEN = "MATCH (d:Depot) WHERE d.open RETURN d";

/** A refusal that may be retried, but lasts as long as the cluster has an older voter. */
const WAITS = "waits for the upgrade";

/** The first message for a request that is not a mere receipt. Each attempt has a connection of its own. */
async function exchange(n, request, bearer = n.token) {
  const { ws } = await connect(n.port, bearer);
  return new Promise((resolve, reject) => {
    ws.on("close", () => reject(Error("the node closed the connection")));
    ws.on("message", (bytes) => {
      const message = JSON.parse(bytes);
      if (message.id === 1 && !["subscribed", "lagging"].includes(message.op)) resolve(message);
    });
    ws.send(JSON.stringify({ ...request, id: 1 }));
  }).finally(() => ws.terminate());
}

/** An answer without what may differ between twins, such as its revision. */
function gist(answer) {
  if (answer.code === "overloaded" && answer.message.includes("finish the upgrade")) return WAITS;
  const member = answer.members?.m;
  const rows = member?.rows ?? answer.results?.[0].rows ?? answer.revisions?.[0].do;
  return answer.code ?? member?.error?.code ?? (rows ? JSON.stringify(rows) : "ok");
}

/** Each release has its own word for what it can't do. */
const CANNOT = ["bad_request", "bad_query", "unsupported", WAITS];

/** All requests, for a history that ends at this revision. With `hasOlderVoter`, what needs the newest level must not apply. */
function requests(revision, hasOlderVoter) {
  const ann = token("console", "ann", { abreast_queries: true });
  const ask = (op, member, more, bearer) => async (n) =>
    gist(await exchange(n, { op, members: { m: member }, ...more }, bearer));
  const keyed = (id, body) => ({ writer: id, seq: 1, ...body(id) });
  const commit = (name, body, bearer) => async (n, tag) =>
    gist(await exchange(n, { op: "commit", ...keyed(`${name} ${tag}`, body) }, bearer));
  const add = (id) => [{ put: ["Mark", id], add: { n: 1 } }];
  const guarded = (name, guard) => commit(name, (id) => ({ if: [guard], do: add(id) }));
  const call = (name, bearer) => commit(name, (id) => ({ name, params: { id } }), bearer);
  const define = (name, definition) => async (n, tag) =>
    gist(await http(n, "/v1/definitions", { [`${name}_${tag}`]: definition }));
  const ifNewest = hasOlderVoter ? CANNOT : "ok";
  const isOpen = (open) => ({ exists: ["Depot", 1], with: { open } });

  const reads = ["query", "subscribe"].flatMap((op) => [
    [`a fresh ${op}`, "[[false]]", ask(op, { query: DEPOT })],
    [`a ${op} with min`, "[[false]]", ask(op, { query: DEPOT }, { min: revision })],
    [`a ${op} of a changed name`, "[[2]]", ask(op, { name: "rate" })],
    [`a ${op} of a new name`, "[[3]]", ask(op, { name: "added" }, { min: revision })],
    [`a ${op} of a dropped name`, "bad_request", ask(op, { name: "dropped" })],
    [`a console's ${op} under a new policy`, "[[1]]", ask(op, { name: "docs" }, {}, ann)],
    [
      `a console's own ${op}`,
      "[[1]]",
      ask(op, { query: "MATCH (d:Doc) RETURN d.id" }, { min: revision }, ann),
    ],
  ]);
  return [
    ...reads,
    ["a read at a revision", "[[false]]", ask("query", { query: DEPOT }, { at: revision })],
    ["the plan of a new name", "ok", ask("explain", { name: "added" })],
    [
      "a read over HTTP",
      "[[2]]",
      async (n) => gist(await http(n, "/v1/query", { members: { m: { name: "rate" } } })),
    ],
    [
      "the change feed",
      '[{"put":["Depot",1],"set":{"open":false}}]',
      async (n) => gist(await exchange(n, { op: "changes", after: revision - 1 })),
    ],
    [
      "the list of definitions",
      "RETURN 2",
      async (n) => {
        const all = await http(n, "/v1/definitions");
        return all.code ?? all.rate?.query ?? "none";
      },
    ],
    ["a plain commit", "ok", commit("plain", (id) => ({ do: add(id) }))],
    [
      "a commit over HTTP",
      "[[10]]",
      async (n, tag) => {
        const body = keyed(`http ${tag}`, (id) => ({ name: "raise", params: { id } }));
        return gist(await http(n, "/v1/commit", body));
      },
    ],
    ["a plain guard that now holds", "ok", guarded("holds", isOpen(false))],
    ["a plain guard that now fails", "guard_failed", guarded("fails", isOpen(true))],
    ["a query's guard that now holds", "ok", guarded("none", { none: IS_OPEN })],
    ["a query's guard that now fails", "guard_failed", guarded("some", { some: IS_OPEN })],
    ["a guard on a new name", "ok", guarded("added", { some: { name: "added" } })],
    ["a guard on a dropped name", "bad_request", guarded("dropped", { some: { name: "dropped" } })],
    [
      "a statement",
      "[[1]]",
      commit("statement", (id) => ({ do: [{ cypher: tick(1), params: { id } }] })),
    ],
    ["a write that has changed", "[[10]]", call("raise")],
    ["a new write", "[[1]]", call("fresh")],
    ["a dropped write", "bad_request", call("retired")],
    ["a write that consoles may now call", "[[1]]", call("opened", ann)],
    ["a write that they no longer may", "forbidden", call("closed", ann)],
    ["a console's write under a new policy", "guard_failed", call("sign", ann)],
    [
      "the resend of a write that has been dropped since",
      "[[1]]",
      async (n, tag) => gist(await exchange(n, { op: "commit", ...payment(tag) })),
    ],
    ["a definition", "ok", define("sound", { query: "RETURN 4" })],
    [
      "a definition that a new policy makes unfit",
      "bad_request",
      define("unfit", { console: true, if: [{ none: "MATCH (d:Doc) RETURN d" }], do: [] }),
    ],
    [
      "a definition with types",
      "ok",
      define("typed", { query: "RETURN $n", types: { n: "INTEGER" } }),
    ],
    [
      "a duplicate under a new constraint",
      "bad_value",
      commit("duplicate", (id) => ({ do: [{ put: ["Plate", id], set: { code: "taken" } }] })),
    ],
    [
      "a new constraint",
      "ok",
      commit("constraint", (id) => ({
        do: [{ cypher: `CREATE CONSTRAINT FOR (v:Van) REQUIRE v.\`${id}\` IS UNIQUE` }],
      })),
    ],
    ["a marked definition", ifNewest, define("marked", { query: "RETURN 5", sees: "all" })],
    [
      "a policy with a condition for writes",
      ifNewest,
      (n, tag) =>
        define("writable", { label: `Of_${tag}`, visible: true, writable: false })(n, tag),
    ],
    [
      "a definition with a new function",
      ifNewest,
      define("paged", { query: "RETURN sortsAfter(1, $after)" }),
    ],
    [
      "a commit with a step for a job",
      ifNewest,
      commit("job", (id) => ({ jobs: [{ put: id.replace(" ", "-"), token: "t" }], do: add(id) })),
    ],
  ];
}

module.exports = { requests };
