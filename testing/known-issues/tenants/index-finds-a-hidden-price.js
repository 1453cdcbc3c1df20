// Among many loads, an index finds those with a price before a permission in the query can reject them.
// A console that saves a price and fills the write's budget learns whether a hidden load has that price.
// Good: the answer doesn't depend on it. CONTROL=1 declares a policy too.
// Depends on timing.
const A = require("../lib/tenants");
A.run(async () => {
  const [node] = await A.cluster();
  await (await A.connect(node, A.token("write"))).must(
    Array.from({ length: 3000 }, (_, id) => ({
      put: ["Load", id],
      set: { carrier: "acme", price: 2 * id },
    })),
  );
  const save = "MERGE (s:Search {id: 1}) SET s.price = $price";
  const filler = "RETURN reduce(s = 0, x IN range(1, $n) | s + 1)";
  const cypher = `MATCH (s:Search {id: 1}) MATCH (l:Load)
    WHERE l.price = s.price AND any(c IN $auth.carriers WHERE c = l.carrier) SET l.seen = true`;
  await A.define(node, {
    save: { console: true, do: [{ cypher: save }] },
    mark: { console: true, do: [{ cypher: filler }, { cypher }] },
    loads: A.CONTROL ? { label: "Load", visible: "this.carrier IN $auth.carriers" } : null,
  });
  const bolt = await A.connect(node, A.token("console", "ann", { carriers: ["bolt"] }));
  async function fits(name, params) {
    let answer;
    do {
      await A.sleep(100);
      answer = await bolt.call(name, params);
    } while (answer.code === "overloaded");
    if (answer.code && answer.code !== "too_expensive") throw Error(JSON.stringify(answer));
    return !answer.code;
  }
  await fits("save", { price: 501 });
  let n = 0;
  for (let step = 1 << 19; step > 0; step >>= 1) if (await fits("mark", { n: n + step })) n += step;
  await fits("save", { price: 500 });
  const stillFits = await fits("mark", { n });
  A.log({ n, stillFits });
  return stillFits;
});
