// 200,000 loads at 2,000 depots; a filter that is no flag leaves 200. The only permission is a wide subquery,
// which now runs for every load before the filter, so a read that 0.3.0 served gets too_expensive.
// Good: it is served. CONTROL=1 has a parameter in place of $auth.
// Depends on timing.
const A = require("../lib/tenants");
A.run(async () => {
  const [node] = await A.cluster({ heap: "3g" });
  const w = await A.connect(node, A.token("write", "ann"));
  await A.define(node, { x: { query: "RETURN 1" } });
  let changes = [...Array(2000).keys()].map((i) => ({ put: ["Depot", i] }));
  for (let i = 0; i < 8000; i++)
    changes.push({ link: [["Depot", i >> 2], "ROUTE", ["Depot", A.ri(2000)]] });
  changes.push({ put: ["User", "ann"] });
  for (let k = 0; k < 20; k++) changes.push({ link: [["User", "ann"], "MAY_SEE", ["Depot", k]] });
  await w.must(changes);
  for (let b = 0; b < 200000; b += 10000) {
    changes = [];
    for (let i = b; i < b + 10000; i++)
      changes.push(
        { put: ["Load", i], set: { ref: `R${i}` } },
        { link: [["Load", i], "AT", ["Depot", A.ri(2000)]] },
      );
    await w.must(changes);
  }
  const query = `MATCH (l:Load) WHERE l.ref ENDS WITH '777' AND EXISTS { (u:User {id: ${A.CONTROL ? "$sub" : "$auth.sub"}})-[:MAY_SEE]->()-[:ROUTE*0..2]->()<-[:AT]-(l) } RETURN l.id`;
  const t0 = A.now();
  const r = await w.ask({
    op: "query",
    members: { m: { query, params: A.CONTROL ? { sub: "ann" } : {} } },
  });
  A.log(
    r.code ?? r.members.m.error ?? `${r.members.m.rows.length} rows`,
    "after",
    Math.round(A.now() - t0),
    "ms",
  );
  return !!r.members?.m.rows;
});
