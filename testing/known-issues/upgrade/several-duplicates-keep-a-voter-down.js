// A lone voter of 0.9.0 refuses 2,000 orders for a duplicate code. Among them, it accepts two duplicates through a gap in its index.
// Its log doesn't say which, and all orders add to one counter, so each depends on all before it.
// The upgraded voter is still trying guesses after three minutes. The script doesn't wait for it to give up and halt.
// Good: the voter gets ready, with those orders. CONTROL=1 leaves the counter out.
// Depends on timing.
// Not in CI: it needs release 0.9.0, and takes minutes.
const fs = require("node:fs");
const {
  cluster,
  connect,
  CONTROL,
  jvm,
  list,
  log,
  mustBeReady,
  now,
  poll,
  read,
  ready,
  release,
  run,
  sleep,
  upgrade,
} = require("../lib");

const EDGES = 400000;
const DEPOTS = 2000;
const REFUSED = 2000;
const ACCEPTED = 2;

/** Rewrites a few long texts, so that a revision soon leaves the history. Returns the function that stops it. */
function churn(c) {
  let on = true;
  const text = "x".repeat(600000);
  const writers = list(4, async (k) => {
    for (let i = 0; on; i++)
      if ((await c.commit([{ put: ["Document", k], set: { text: text + i } }])).code)
        await sleep(20);
  });
  return () => {
    on = false;
    return Promise.all(writers);
  };
}

/** Looks up edges by code until the node has built an index, which it does by itself. */
function lookUpUntilIndexed(c) {
  let quick = 0;
  let code = 0;
  async function lookUp() {
    const began = now();
    const rows = await c.read("MATCH ()-[e:SHIPS {code: $code}]->() RETURN e.code", {
      code: code++,
    });
    quick = Array.isArray(rows) && now() - began < 25 ? quick + 1 : 0;
    return quick === 10;
  }
  return poll(lookUp, 60000, 20);
}

async function missingCodes(c) {
  const query =
    "UNWIND range($from, $from + 9999) AS code MATCH ()-[e:SHIPS {code: code}]->() RETURN collect(code)";
  const missing = [];
  for (let from = 0; from < EDGES; from += 10000) {
    const rows = await c.read(query, { from });
    if (!Array.isArray(rows)) throw Error(JSON.stringify(rows));
    const found = new Set(rows[0][0]);
    missing.push(...list(10000, (i) => from + i).filter((code) => !found.has(code)));
  }
  return missing;
}

/** Has the node build its index under churn until that lacks some codes, and gives those. */
async function makeGap(n) {
  for (let attempt = 0; attempt < 8; attempt++) {
    const c = await connect();
    const stopChurn = churn(await connect());
    await sleep(500);
    await lookUpUntilIndexed(c);
    await stopChurn();
    await lookUpUntilIndexed(c);
    const missing = await missingCodes(c);
    log(`the index lacks ${missing.length} codes`);
    if (missing.length >= ACCEPTED) return missing;
    await n.stop("SIGTERM");
    fs.rmSync(`${n.data}/indexes.json`, { force: true });
    await mustBeReady(n.start());
  }
  throw Error("0.9.0 left no gap");
}

const order = (id, code) => [
  { put: ["Order", id] },
  ...(CONTROL ? [] : [{ put: ["Total", 1], add: { orders: 1 } }]),
  { link: [["Order", id], "SHIPS", ["Depot", 0]], set: { code } },
];

run(async () => {
  const [n] = await cluster({
    launcher: release("0.9.0"),
    java: jvm("1g"),
    args: ["--history-mib", "1"],
  });
  let c = await connect();
  await c.load(DEPOTS, (i) => ({ put: ["Depot", i] }));
  await c.load(EDGES, (code) => ({
    link: [["Depot", code % DEPOTS], "SHIPS", ["Depot", Math.floor(code / DEPOTS)]],
    set: { code },
  }));
  const missing = await makeGap(n);
  c = await connect();
  await c.must([{ cypher: "CREATE CONSTRAINT code FOR ()-[e:SHIPS]-() REQUIRE e.code IS UNIQUE" }]);
  await sleep(3000);
  for (let id = 1, code = 1; id <= REFUSED; id++, code++) {
    while (missing.includes(code)) code++;
    const answer = await c.commit(order(id, code));
    if (answer.code !== "bad_value") throw Error(JSON.stringify(answer));
    const share = (id * ACCEPTED) / REFUSED;
    if (Number.isInteger(share)) await c.must(order(-id, missing[share - 1]));
  }
  const isReady = await ready(await upgrade(n), 180000);
  log(`the upgraded voter is ${isReady ? "ready" : "not ready"}:\n${n.tail()}`);
  return isReady && (await read(n, "MATCH (o:Order) RETURN o.id")).rows.length === ACCEPTED;
});
