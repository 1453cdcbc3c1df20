// Ten times, a CREATE CONSTRAINT gets overloaded, which leaves its trial for ten minutes. No constraint exists.
// The trials' keys count all the same, so a commit that fits the graph gets graph_full.
// Good: it applies. CONTROL=1 sends no CREATE CONSTRAINT.
// Depends on timing.
const { CONTROL, codeOf, connect, list, log, loneVoter, run, sleep } = require("../lib");

const TRIALS = 10;

async function abandonTrial(c, k) {
  for (let tries = 0; tries < 300; tries++) {
    const [answer] = await Promise.all([
      c.commit([{ cypher: `CREATE CONSTRAINT c${k} FOR (x:Part) REQUIRE x.p${k} IS UNIQUE` }]),
      sleep(0).then(() => c.commit([{ put: ["Truck", 1] }])),
    ]);
    if (answer.code === "overloaded") return;
    if (answer.code) throw Error(JSON.stringify(answer));
    await c.must([{ cypher: `DROP CONSTRAINT c${k}` }]);
  }
  throw Error("no CREATE CONSTRAINT got overloaded");
}

run(async () => {
  await loneVoter("1g", { args: ["--graph-mib", "16"] });
  const c = await connect();
  await c.load(20000, (i) => ({ put: ["Part", -1 - i] }));
  if (!CONTROL) for (let k = 0; k < TRIALS; k++) await abandonTrial(c, k);
  const put = (id, key = id) => ({
    put: ["Part", id],
    set: Object.fromEntries(list(TRIALS, (k) => [`p${k}`, key])),
  });
  // Duplicates apply, so no constraint exists.
  await c.must([put(-1), put(-2, -1)]);
  let answer = {};
  for (let part = 0; part < 10 && !answer.code; part++) {
    const changes = list(10000, (i) => put(part * 10000 + i));
    answer = await c.commit(changes, { stage: { name: "all", part, last: part === 9 } });
  }
  log("it got", codeOf(answer), answer.message ?? "");
  if (answer.code && answer.code !== "graph_full") throw Error(JSON.stringify(answer));
  return !answer.code;
});
