// No path here has over three edges, yet `*2..` gives a row where `*2..5` fails, in a read, in a guard and in a statement.
// Good: both spellings have the same outcome.
// CONTROL=1 gives the longer way no edge of 0 km, so that nothing fails.
const { connect, CONTROL, log, loneVoter, mustCommit, run, settle } = require("../lib");

run(async () => {
  const node = await loneVoter("512m");
  const c = await connect();
  await mustCommit(node, [
    {
      cypher: `CREATE (a:Depot {id: 'a'})-[:ROUTE {km: 1}]->(:Depot {id: 'b'})-[:ROUTE {km: 1}]->(z:Depot {id: 'z'}),
    (a)-[:ROUTE {km: 1}]->(:Depot {id: 'c'})-[:ROUTE {km: 1}]->(:Depot {id: 'd'})-[:ROUTE {km: ${CONTROL ? 1 : 0}}]->(z)`,
    },
  ]);
  const outcomes = {};
  for (const length of ["*2..", "*2..5"]) {
    const rows = `MATCH (:Depot {id: 'a'})-[r:ROUTE${length}]->(z:Depot {id: 'z'}) WHERE all(e IN r WHERE 10 / e.km > 1) WITH DISTINCT z`;
    const read = await c.read(`${rows} RETURN z.id`);
    const guard = await settle(() => c.commit([], { if: [{ some: `${rows} RETURN z.id` }] }));
    const write = await settle(() => c.commit([{ cypher: `${rows} SET z.reached = true` }]));
    outcomes[length] = {
      read: read.code ?? read,
      guard: guard.code ?? "holds",
      statement: write.code ?? "commits",
    };
  }
  log(outcomes);
  return JSON.stringify(outcomes["*2.."]) === JSON.stringify(outcomes["*2..5"]);
});
