// A `none` guard reads a claim, and a test that is no part of its permission fails on a detour. No path has over two edges,
// yet it holds with `*1..` and fails with `*1..5`.
// Good: both spellings have the same outcome. CONTROL=1 gives the detour no edge of 0 km, so that nothing fails.
const { CONTROL, define, log, run, securedCluster, settle, signIn } = require("../lib");

run(async () => {
  const [node] = await securedCluster();
  const writer = await signIn(node, "write");
  const cypher = `CREATE (a:Depot {id: 'a', carrier: 'bolt'})-[:ROUTE {km: 1}]->(z:Depot {id: 'z'}),
    (a)-[:ROUTE {km: 1}]->(:Depot {id: 'b'})-[:ROUTE {km: ${CONTROL ? 1 : 0}}]->(z)`;
  await settle(() => writer.commit([{ cypher }]));
  const unlessClosed = (length) => ({
    console: true,
    if: [
      {
        none: `MATCH (a:Depot {carrier: $auth.carrier})
          MATCH (a)-[r:ROUTE${length} WHERE 10 / r.km > 1]->(z) WITH DISTINCT z WHERE z.closed RETURN z`,
      },
    ],
    do: [],
  });
  await define(node, { unbounded: unlessClosed("*1.."), bounded: unlessClosed("*1..5") });
  const bolt = await signIn(node, "console", "ann", { carrier: "bolt" });
  const outcomes = [];
  for (const name of ["unbounded", "bounded"]) {
    outcomes.push((await bolt.call(name)).code ?? "committed");
  }
  log(outcomes);
  if (outcomes[0] !== "committed") throw Error("the guard with no bound should hold");
  return outcomes[0] === outcomes[1];
});
