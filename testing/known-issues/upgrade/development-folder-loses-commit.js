// A development build from before 0.3.0 let guards search edges as often as they liked. This build opens its folder without a warning,
// decides those commits again, finds that some should have waited, and drops them.
// Good: all nine vertices are there, or the node refuses the folder. CONTROL=1 has one guard.
// Not in CI: EARLIER_LAUNCHER must be the launcher of commit 0f39b6a.
const { E, log, ready, connect, run } = require("../lib/harness");
const { olderVoters, upgrade } = require("../lib/operator");
run(async () => {
  const [old] = await olderVoters("EARLIER_LAUNCHER", [0]);
  const c = await connect();
  const hub = ["T", 1];
  await c.must([{ put: hub }]);
  await c.load(30000, (i) => [
    { put: ["Load", i] },
    { link: [["Load", i], "AT", hub], set: { n: 1 } },
  ]);
  const guards = Array(E("CONTROL", 0) ? 1 : 900).fill({
    exists: [null, "AT", hub],
    with: { n: 1 },
  });
  for (let id = 2; id <= 9; id++) {
    const guarded = await c.commit([{ put: ["T", id] }], { if: guards });
    if (guarded.op !== "committed") throw Error(JSON.stringify(guarded));
  }
  const n = await upgrade(old);
  if (!(await ready(n, 30000))) {
    log(n.tail(1));
    return true;
  }
  const rows = await (await connect()).read("MATCH (t:T) RETURN t.id");
  if (!Array.isArray(rows)) throw Error(JSON.stringify(rows));
  log({ rows });
  return rows.length === 9;
});
