// A write on the few heavy trucks of a label, whose permission is a subquery under an OR. The subquery runs for every truck
// before the comparison, so a write that 0.4.0 committed gets too_expensive at feature level 4. A flag would go first.
// Good: it commits. CONTROL=1 has parameters in place of $auth.
const A = require("../lib/tenants");
A.run(async () => {
  const [node] = await A.cluster();
  const w = await A.connect(node, A.token("write", "ann", { admin: false }));
  await A.define(node, { x: { query: "RETURN 1" } });
  await A.sleep(1500);
  const changes = [{ put: ["User", "ann"] }];
  for (let i = 0; i < 2000; i++) changes.push({ put: ["Depot", i] });
  for (let i = 0; i < 8000; i++)
    changes.push({ link: [["Depot", i >> 2], "ROUTE", ["Depot", A.ri(2000)]] });
  for (let i = 0; i < 20; i++) changes.push({ link: [["User", "ann"], "MAY_SEE", ["Depot", i]] });
  for (let i = 0; i < 6000; i++)
    changes.push(
      { put: ["Truck", i], set: { weight: i % 500 } },
      { link: [["Truck", i], "AT", ["Depot", i % 2000]] },
    );
  await w.must(changes);
  const auth = A.CONTROL ? "$" : "$auth.";
  const may = `EXISTS { (:User {id: ${auth}sub})-[:MAY_SEE]->()<-[:AT]-(t) }`;
  const cypher = `MATCH (t:Truck) WHERE (t.weight < $most AND ${may}) OR ${auth}admin SET t.seen = true RETURN count(*)`;
  const params = { sub: "ann", admin: false, most: 1 };
  const r = await w.ask({ op: "commit", do: [{ cypher, params }] });
  A.log(r.code ?? r.results[0].rows);
  return !r.code;
});
