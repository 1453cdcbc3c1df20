// An explain prints every parameter of every member, with no limit and no charge. A request of 20 KB, with 1,000 members
// that name a query whose fixed parameter is a 900 KB text, builds 900 MB of plans. The node runs out of heap.
// Good: too_large, and the node goes on. CONTROL=1 has 100 members, which get too_large.
// Depends on timing.
const S = require("../lib/stress");
S.run(async () => {
  const [n] = await S.start("512m");
  const c = await S.connect();
  await S.define(n, {
    banned: {
      query: "MATCH (u:User) WHERE $words CONTAINS u.name RETURN u.id",
      params: { words: "x".repeat(900000) },
    },
  });
  const answer = await S.within(
    60,
    c.ask({
      op: "explain",
      members: S.members(S.E("CONTROL", 0) ? 100 : 1000, () => ({ name: "banned" })),
    }),
  );
  const ok = await S.alive(n);
  S.log({ answer: S.codeOf(answer), node: S.fate(n) });
  return ok;
});
