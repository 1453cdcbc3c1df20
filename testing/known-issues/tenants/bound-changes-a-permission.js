// A permission asks under CASE for a way from the console's depot, and a test fails on a detour. No path has over two edges,
// yet `*1..` shows the row and `*1..5` hides it.
// Good: both spellings give the same rows. CONTROL=1 gives the detour no edge of 0 km, so that nothing fails.
const { CONTROL, define, log, run, securedCluster, settle, signIn } = require("../lib");

run(async () => {
  const [node] = await securedCluster();
  const writer = await signIn(node, "write");
  const cypher = `CREATE (a:Depot {id: 'a', carrier: 'bolt'})-[:ROUTE {km: 1}]->(z:Depot {id: 'z'}),
    (a)-[:ROUTE {km: 1}]->(:Depot {id: 'b'})-[:ROUTE {km: ${CONTROL ? 1 : 0}}]->(z)`;
  await settle(() => writer.commit([{ cypher }]));
  const reached = (length) => ({
    console: true,
    query: `MATCH (z:Depot)
      WHERE CASE WHEN EXISTS { (:Depot {carrier: $auth.carrier})-[r:ROUTE${length} WHERE 10 / r.km > 1]->(z) }
        THEN true ELSE false END RETURN z.id`,
  });
  await define(node, { unbounded: reached("*1.."), bounded: reached("*1..5") });
  const bolt = await signIn(node, "console", "ann", { carrier: "bolt" });
  const rows = [await bolt.readNamed("unbounded"), await bolt.readNamed("bounded")];
  log(rows);
  if (rows[0].length !== 2) throw Error("the unbounded chain should reach two depots");
  return JSON.stringify(rows[0]) === JSON.stringify(rows[1]);
});
