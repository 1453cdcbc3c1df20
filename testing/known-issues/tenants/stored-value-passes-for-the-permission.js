// A write compares each load's price with one that the console has saved on its own vertex, and only then its carrier with that of a neighbour.
// The first looks more like a permission. A console that fills the write's budget learns whether a hidden load has that price.
// Good: the answer doesn't depend on it. CONTROL=1 writes the permission first.
// Depends on timing.
const {
  CONTROL,
  list,
  mustCommit,
  run,
  securedCluster,
  signIn,
  workHidesPrice,
} = require("../lib");

run(async () => {
  const [node] = await securedCluster();
  await mustCommit(
    node,
    list(40, (id) => ({ put: ["Load", id], set: { carrier: "acme", price: 500 } })),
  );
  await mustCommit(node, [{ cypher: "CREATE (:Company {name: 'bolt'})<-[:OF]-(:Search {id: 1})" }]);
  const tests = ["l.price = s.price", "l.carrier = company.name"];
  if (CONTROL) tests.reverse();
  const cypher = `MATCH (s:Search {id: $auth.search})-[:OF]->(company), (l:Load)
    WHERE ${tests.join(" AND ")} SET l.seen = true`;
  return workHidesPrice(node, await signIn(node, "console", "ann", { search: 1 }), cypher);
});
