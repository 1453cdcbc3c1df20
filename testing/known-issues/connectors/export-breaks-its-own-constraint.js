// Every Doc must have a title and a body, and one body has 1.1 million characters. The export writes that vertex in several lines, a
// property at a time, so a cluster with the same constraints refuses the export halfway, and asks the user to correct it.
// Good: the export reads back under the constraints that its graph kept. CONTROL=1 has a body of 900,000 characters.
const { connect, CONTROL, log, loneVoter, mustRun, run, runAgainst } = require("../lib");

run(async () => {
  const node = await loneVoter("1g");
  const c = await connect();
  for (const name of ["title", "body"])
    await c.must([
      { cypher: `CREATE CONSTRAINT ${name} FOR (d:Doc) REQUIRE d.${name} IS NOT NULL` },
    ]);
  await c.must([
    { put: ["Doc", 1], set: { title: "Terms", body: "x".repeat(CONTROL ? 900000 : 1100000) } },
    { put: ["Doc", 2], set: { title: "Note", body: "y" } },
  ]);
  await mustRun("export", "graph.jsonl", "--url", node.url);
  await c.must([{ cypher: "MATCH (n) DETACH DELETE n" }]);
  const imported = await runAgainst(node, "import", "graph.jsonl");
  const [[docs]] = await c.read("MATCH (d:Doc) RETURN count(d)");
  log(`the import exits with ${imported.rc}, and the graph has ${docs} of 2 documents`);
  return imported.rc === 0 && docs === 2;
});
