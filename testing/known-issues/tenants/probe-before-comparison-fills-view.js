// A group watches the heavy loads at its user's depots that come from a depot of its carrier. The plan probes that depot for every load
// before it compares the weight, and the view keeps each probe. So a group that 0.4.0 served gets too_expensive. A flag would go first.
// Good: it is served. CONTROL=1 has parameters in place of $auth. PLAN=1 prints the plan.
const A = require("../lib/tenants");
A.run(async () => {
  const [node] = await A.cluster();
  const w = await A.connect(node, A.token("write", "ann", { carrier: "c0" }));
  await A.define(node, { x: { query: "RETURN 1" } });
  let changes = [{ put: ["User", "ann"] }];
  for (let i = 0; i < 2000; i++)
    changes.push(
      { put: ["Depot", i], set: { carrier: `c${i % 2}` } },
      { put: ["User", i] },
      { link: [["User", i], "MAY_SEE", ["Depot", i]] },
      { link: [["User", "ann"], "MAY_SEE", ["Depot", i]] },
    );
  await w.must(changes);
  for (let b = 0; b < A.E("LOADS", 400000); b += 10000) {
    changes = [];
    for (let i = b; i < b + 10000; i++)
      changes.push(
        { put: ["Load", i], set: { weight: i % 1000 } },
        { link: [["Load", i], "AT", ["Depot", A.ri(2000)]] },
        { link: [["Load", i], "FROM", ["Depot", A.ri(2000)]] },
      );
    await w.must(changes);
  }
  const auth = A.CONTROL ? "$" : "$auth.";
  const query = `MATCH (:User {id: ${auth}sub})-[:MAY_SEE]->()<-[:AT]-(l:Load)-[:FROM]->(d:Depot {carrier: ${auth}carrier}) WHERE l.weight > 998 RETURN l.id, d.id`;
  const members = { m: { query, params: A.CONTROL ? { sub: "ann", carrier: "c0" } : {} } };
  const r = await w.ask({ op: "subscribe", members });
  A.log(r.message ?? r.members.m.error ?? `${r.members.m.rows.length} rows`);
  await A.sleep(1100);
  const metrics = await A.http(node, A.token("admin"), "/metrics");
  A.log(metrics.text.match(/^abreast_views?_\S*bytes.*$/gm));
  if (A.E("PLAN")) A.log(await w.ask({ op: "explain", members }));
  return !!r.members?.m.rows;
});
