// One read at the documented limits: 1,000 members of 100,000 rows each. Equal rows are stored once with a count, so
// the results weigh next to nothing. They are all expanded to lists (800 MB) before the first byte is encoded or charged.
// Good: too_large, and the node goes on. CONTROL=1 has 200 members, which get too_large.
// Depends on timing.
const S = require("../lib/stress");
S.run(async () => {
  const [n] = await S.start("512m");
  const c = await S.connect();
  await c.load(100000, (i) => ({ put: ["Load", i], set: { status: i % 3 } }));
  const members = S.members(S.E("CONTROL", 0) ? 200 : 1000, () => ({
    query: "MATCH (l:Load) RETURN l.status",
  }));
  const answer = await S.within(150, c.ask({ op: "query", members }));
  const ok = await S.alive(n);
  S.log({ answer: S.codeOf(answer), node: S.fate(n) });
  return ok;
});
