// Two chains of one MATCH test their steps, and only their ends matter. No path has over three edges,
// yet the query gives a row if the second is `*1..`, and fails if it is `*1..5`.
// Good: both spellings have the same outcome. CONTROL=1 gives the second chain a MATCH of its own.
const { connect, CONTROL, log, loneVoter, mustCommit, run } = require("../lib");

run(async () => {
  const node = await loneVoter("512m");
  const c = await connect();
  await mustCommit(node, [
    {
      cypher: `CREATE (:Depot {id: 'a'})-[:ROUTE {km: 1, open: true}]->(b:Depot {id: 'b'})-[:ROUTE {km: 1}]->(z:Depot {id: 'z'}),
    (b)-[:ROUTE {km: 1}]->(:Depot {id: 'c'})-[:ROUTE {km: 0}]->(z)`,
    },
  ]);
  const outcomes = [];
  for (const length of ["*1..", "*1..5"]) {
    const read = await c.read(`MATCH (:Depot {id: 'a'})-[r:ROUTE*1..2 WHERE r.open]->(b)
      ${CONTROL ? "MATCH (b)" : ""}-[s:ROUTE${length} WHERE 10 / s.km > 1]->(z:Depot {id: 'z'}) RETURN DISTINCT z.id`);
    outcomes.push(JSON.stringify(read.code ?? read));
  }
  log(outcomes);
  return outcomes[0] === outcomes[1];
});
