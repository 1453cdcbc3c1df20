// One watched query of 200 KB, within every stated limit, follows up to 30 edges of any of 30,000 types. The graph has 100 vertices.
// The planner copies the list of types for each hop, and counts none of the copies. The node runs out of heap.
// Good: the group gets rows or a refusal, and the node stays up. CONTROL=1 names 30 types.
// Depends on timing.
const {
  codeOf,
  connect,
  CONTROL,
  fate,
  list,
  log,
  loneVoter,
  run,
  serves,
  sleep,
  within,
} = require("../lib");

run(async () => {
  const n = await loneVoter("256m");
  const c = await connect();
  await c.load(100, (i) => ({ put: ["Stop", i] }));
  const query = `MATCH (:Stop {id: 1})-[:${list(CONTROL ? 30 : 30000, (i) => `T${i}`).join("|")}*1..30]-(m) RETURN m.id`;
  const r = await within(60, c.watch(query).ready);
  const ok = await serves(n);
  await sleep(500);
  log(`the group got ${codeOf(r)}, and the node ${fate(n)}`);
  return ok && r !== "no answer";
});
