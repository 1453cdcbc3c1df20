// A query reads a claim, and a test that is no part of its permission fails on a detour. No path has over two edges,
// yet `*1..` gives rows and `*1..5` fails.
// Good: both spellings have the same outcome. CONTROL=1 gives the detour no edge of 0 km, so that nothing fails.
const { CONTROL, define, log, run, securedCluster, settle, signIn } = require("../lib");

run(async () => {
  const [node] = await securedCluster();
  const writer = await signIn(node, "write");
  const cypher = `CREATE (a:Depot {id: 'a', carrier: 'bolt'})-[:ROUTE {km: 1}]->(z:Depot {id: 'z'}),
    (a)-[:ROUTE {km: 1}]->(:Depot {id: 'b'})-[:ROUTE {km: ${CONTROL ? 1 : 0}}]->(z)`;
  await settle(() => writer.commit([{ cypher }]));
  const reached = (length) => ({
    console: true,
    query: `MATCH (a:Depot {carrier: $auth.carrier})
      MATCH (a)-[r:ROUTE${length} WHERE 10 / r.km > 1]->(z) RETURN DISTINCT z.id`,
  });
  await define(node, { unbounded: reached("*1.."), bounded: reached("*1..5") });
  const bolt = await signIn(node, "console", "ann", { carrier: "bolt" });
  const rows = [await bolt.readNamed("unbounded"), await settle(() => bolt.readNamed("bounded"))];
  log(rows);
  if (rows[0].length !== 2) throw Error("the unbounded chain should reach two depots");
  return JSON.stringify(rows[0]) === JSON.stringify(rows[1]);
});
