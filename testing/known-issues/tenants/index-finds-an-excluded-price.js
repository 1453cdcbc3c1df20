// Among many loads, an index finds those with a price before a permission that only excludes rows, by <>, can reject them.
// A console that saves a price and fills the write's budget learns whether a hidden load has that price.
// Good: the answer doesn't depend on it. CONTROL=1 declares a policy too.
// Depends on timing.
const { CONTROL, define, run, securedCluster, signIn, workHidesPrice } = require("../lib");

run(async () => {
  const [node] = await securedCluster();
  await (await signIn(node, "write")).must(
    Array.from({ length: 3000 }, (_, id) => ({
      put: ["Load", id],
      set: { carrier: "acme", price: 2 * id },
    })),
  );
  const cypher = `MATCH (s:Search {id: 1}) WHERE s.id = $auth.search MATCH (l:Load)
    WHERE l.price = s.price AND l.carrier <> $auth.rival SET l.seen = true`;
  if (CONTROL)
    await define(node, { loads: { label: "Load", visible: "this.carrier IN $auth.carriers" } });
  const bolt = await signIn(node, "console", "ann", { rival: "acme", search: 1 });
  return workHidesPrice(node, bolt, cypher);
});
