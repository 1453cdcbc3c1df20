// A console of bolt works out the price of acme's load, by whether a long list makes the query too_expensive.
// The permission is a flag on a vertex that has a variable and lies beyond the load. A probe checks that vertex's edges, but not a condition that reads no claim.
// Good: the answers don't depend on the hidden load. CONTROL=1 leaves the variable out.
// Depends on timing.
const A = require("../lib/tenants");
A.run(async () => {
  const [node] = await A.cluster();
  const price = 1000 + A.crypto.randomInt(900000);
  const changes = [];
  for (const c of ["bolt", "acme"]) {
    changes.push(
      { put: ["User", c] },
      { put: ["Carrier", c], set: { active: c === "bolt" } },
      { link: [["User", "bolt"], "WORKS_FOR", ["Carrier", c]] },
    );
    for (let i = 0; i < 100; i++) {
      const l = ["Load", `${c}-${i}`];
      changes.push(
        { put: l, set: { price: c === "acme" ? price : 5, tags: [..."abcdefghijklmnopqrst"] } },
        { link: [["User", "bolt"], "WATCHES", l] },
        { link: [["Carrier", c], "OWNS", l] },
      );
    }
  }
  const cypher = `MATCH (u:User {id: $auth.sub})-[:WATCHES]->(l:Load {id: $id}),
    (l)<-[:OWNS]-(${A.CONTROL ? "" : "c"}:Carrier {active: true})<-[:WORKS_FOR]-(u)
    WHERE l.price >= $least AND any(t IN $tags WHERE any(g IN l.tags WHERE g = t))
    SET l.seen = true`;
  await (await A.connect(node, A.token("write"))).must(changes);
  await A.define(node, { w: { console: true, do: [{ cypher }] } });
  await A.sleep(1000);
  const bolt = await A.connect(node, A.token("console", "bolt"));
  const tags = Array(500000).fill(0);
  let low = 0;
  let high = 2 ** 20;
  const answers = [];
  while (high - low > 1) {
    const least = (low + high) / 2;
    const r = await bolt.call("w", { id: "acme-7", least, tags });
    if (r.code === "overloaded") {
      await A.sleep(300);
      continue;
    }
    answers.push(r.code ?? "nothing");
    if (r.code) low = least;
    else high = least;
  }
  A.log({ answers: A.count(answers), acmesPrice: price, boltWorkedOut: low });
  return new Set(answers).size === 1;
});
