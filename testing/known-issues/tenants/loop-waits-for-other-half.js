// 20,000 loads and 10,000 trucks at 1,000 depots, half of which are the caller's. Each half of the query has its own permission, on its depot, and a selective filter.
// A filter with a loop or a regular expression waits for the OTHER half's depot. With no label on the depots, that is reached through the trucks, so all pairs are built first, and a read that 0.3.0 served gets too_expensive.
// Good: every form is served. CONTROL=1 has a parameter in place of $auth. PLAN=1 prints the plans. LABEL=:Depot avoids it.
// Depends on timing.
const A = require("../lib/tenants");
A.run(async () => {
  const [node] = await A.cluster({ heap: "2g" });
  const w = await A.connect(node, A.token("write", "ann", { carrier: "c0" }));
  await A.define(node, { x: { query: "RETURN 1" } });
  await A.sleep(1000);
  await w.must(
    [...Array(A.E("DEPOTS", 1000)).keys()].map((i) => ({
      put: ["Depot", i],
      set: { carrier: `c${i % 2}` },
    })),
  );
  for (const [label, n] of [
    ["Load", 20000],
    ["Truck", 10000],
  ])
    for (let b = 0; b < n; b += 5000) {
      const changes = [];
      for (let i = b; i < b + 5000; i++)
        changes.push(
          {
            put: [label, i],
            set: { free: i % 1000 < 2, w: A.ri(1000), ref: `R${i}`, tags: [i % 500] },
          },
          { link: [[label, i], "AT", ["Depot", A.ri(A.E("DEPOTS", 1000))]] },
        );
      await w.must(changes);
    }
  const mine = A.CONTROL ? "$carrier" : "$auth.carrier";
  const params = A.CONTROL ? { carrier: "c0" } : {};
  let good = true;
  for (const [l, t] of [
    ["4 IN l.tags", "t.free"],
    ["any(x IN l.tags WHERE x = 4)", "t.free"],
    ["l.ref =~ 'R.*778'", "t.free"],
    ["l.ref =~ 'R.*778'", "any(x IN t.tags WHERE x = 4)"],
  ]) {
    const query = `MATCH (l:Load)-[:AT]->(a${A.E("LABEL", "")}), (t:Truck)-[:AT]->(b${A.E("LABEL", "")}) WHERE a.carrier = ${mine} AND b.carrier = ${mine} AND ${l} AND ${t} AND l.w < t.w RETURN l.id, t.id`;
    const t0 = A.now();
    const r = await w.ask({ op: "query", members: { m: { query, params } } });
    A.log(
      l,
      "AND",
      t,
      "->",
      r.code ?? `${r.members.m.rows.length} rows`,
      `${Math.round(A.now() - t0)} ms`,
    );
    good &&= !r.code;
    if (A.E("PLAN") && r.code)
      A.log(await w.ask({ op: "explain", members: { m: { query, params } } }));
  }
  return good;
});
