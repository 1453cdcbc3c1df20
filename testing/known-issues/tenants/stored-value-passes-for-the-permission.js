// A write compares each load's price with one that the console has saved, and only then its carrier with the user's. No index is needed:
// a console that fills the write's budget learns whether a hidden load has that price, since that load costs one more comparison.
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
  await mustCommit(node, [
    { cypher: "CREATE (:User {id: 'ann', carrier: 'bolt'})-[:SAVED]->(:Search {id: 1})" },
  ]);
  const tests = ["l.price = s.price", "l.carrier = user.carrier"];
  if (CONTROL) tests.reverse();
  const cypher = `MATCH (user:User {id: $auth.sub})-[:SAVED]->(s:Search), (l:Load)
    WHERE ${tests.join(" AND ")} SET l.seen = true`;
  return workHidesPrice(node, await signIn(node, "console", "ann"), cypher);
});
