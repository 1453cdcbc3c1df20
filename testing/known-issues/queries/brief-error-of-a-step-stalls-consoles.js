// Twenty consoles watch a bounded chain from their own depot, on 60,000 edges. One edge has 0 km for a moment.
// Each view then searches for the shortest paths up to a limit, which fills the node's memory and ends groups.
// Good: each group shows the error and then its rows again. CONTROL=1 has a column fail instead.
// Not in CI: it overloads a node for a minute.
const { CONTROL, cluster, jvm, list, log, now, release, run } = require("../lib");
const { secured, setting, settle, signIn, tally, until } = require("../lib");

const YARDS = 20000;
const CONSOLES = setting("CONSOLES", 20);
const route = (from, to, km = 1) => ({ link: [from, "ROUTE", to], set: { km } });
const depot = (id) => ["Depot", id];
const yard = (i) => ["Yard", i % YARDS];
const query = `MATCH (:Depot {id: $depot})-[r:ROUTE*1..3 WHERE 10 / r.km > 1]->(z)-[:ROUTE]->(y)
  RETURN DISTINCT 12 / y.docks`;

run(async () => {
  const launcher = process.env.RELEASE && release(process.env.RELEASE);
  const [node] = await cluster({ java: jvm(setting("HEAP", "1g")), launcher, ...secured() });
  const writer = await signIn(node, "write");
  await settle(() =>
    writer.commit([..."hzy"].map((id) => ({ put: depot(id), set: { docks: 1 } }))),
  );
  await writer.must([route(depot("h"), depot("z")), route(depot("z"), depot("y"))]);
  await writer.load(YARDS, (i) => [{ put: yard(i) }]);
  await writer.load(YARDS, (i) => [1, 7, 31].map((step) => route(yard(i), yard(i + step))), 2000);
  await writer.load(CONSOLES, (i) => [
    { put: depot(i) },
    route(depot(i), depot("h")),
    ...list(40, (k) => route(depot(i), yard(k * 400 + i))),
  ]);
  const groups = [];
  for (let i = 0; i < CONSOLES; i++) {
    const client = await signIn(node, "read", `user${i}`);
    groups.push(await client.watch(query, { depot: i }).ready);
  }
  if (!groups.every((group) => Array.isArray(group.rows?.m))) throw Error("a group has no rows");
  const reader = await signIn(node, "read");
  const bystander = await reader.watch("MATCH (d:Depot) RETURN count(d)").ready;
  let wereInTime = true;
  for (const divisor of [0, 2]) {
    const start = now();
    const { revision } = await writer.must([
      CONTROL
        ? { put: depot("y"), set: { docks: divisor } }
        : route(depot("h"), depot("z"), divisor),
    ]);
    const hasArrived = (group) => group.error || group.revision >= revision;
    if (!(await until(() => groups.every(hasArrived), 30000))) wereInTime = false;
    const stateOf = (group) => group.error ?? (hasArrived(group) ? group.rows.m : "late");
    log(`after ${Math.round(now() - start)} ms:`, tally(groups.map(stateOf)));
  }
  log("a group that reads no route:", bystander.error ?? "goes on");
  return wereInTime && ![...groups, bystander].some((group) => group.error);
});
