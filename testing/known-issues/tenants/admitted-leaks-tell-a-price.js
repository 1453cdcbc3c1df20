// A console of bolt works out the price of acme's load, by whether a long list makes the query too_expensive.
// namedOwner: the permission is on a vertex that has a variable and lies beyond the load. underOr: a subquery under an OR is not moved to the front.
// Good: the answers don't depend on the hidden load. CONTROL=1 writes each form as the manual advises. FORM=name runs one form.
// Depends on timing.
const A = require("../lib/tenants");
A.run(async () => {
  const [node] = await A.cluster();
  const price = 1000 + A.crypto.randomInt(900000);
  const changes = [{ put: ["Yard", 1] }];
  for (const c of ["bolt", "acme"]) {
    changes.push(
      { put: ["User", c] },
      { put: ["Carrier", c], set: { name: c } },
      { link: [["User", c], "WORKS_FOR", ["Carrier", c]] },
      { link: [["User", c], "USES", ["Yard", 1]] },
    );
    for (let i = 0; i < 100; i++) {
      const l = ["Load", `${c}-${i}`];
      changes.push(
        { put: l, set: { price: c === "acme" ? price : 5, tags: [..."abcdefghijklmnopqrst"] } },
        { link: [l, "IN", ["Yard", 1]] },
        { link: [["Carrier", c], "OWNS", l] },
      );
    }
  }
  const F = "l.price >= $least AND any(t IN $tags WHERE any(g IN l.tags WHERE g = t))";
  const U = "(u:User {id: $auth.sub})";
  const L = "(l:Load {id: $id})";
  const NEAR = `MATCH ${U}-[:USES]->()<-[:IN]-${L}`;
  const OWN = "EXISTS { (:User {id: $auth.sub})-[:WORKS_FOR]->()-[:OWNS]->(l) }";
  const forms = {
    namedOwner: `${NEAR}<-[:OWNS]-(${A.CONTROL ? "" : "c"}:Carrier {name: $auth.carrier}) WHERE ${F}`,
    underOr: `MATCH ${L} WHERE (${A.CONTROL ? `${OWN} AND ${F}` : `${F} AND ${OWN}`}) OR $auth.admin`,
  };
  await (await A.connect(node, A.token("write"))).must(changes);
  const bolt = await A.connect(node, A.token("console", "bolt", { carrier: "bolt", admin: false }));
  const tags = Array(500000).fill(0);
  let good = true;
  for (const [name, match] of Object.entries(forms)) {
    if (A.E("FORM", name) !== name) continue;
    await A.define(node, { w: { console: true, do: [{ cypher: `${match} SET l.seen = true` }] } });
    await A.sleep(1000);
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
    A.log(name, { answers: A.count(answers), acmesPrice: price, boltWorkedOut: low });
    good &&= new Set(answers).size === 1;
  }
  return good;
});
