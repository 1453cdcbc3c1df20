// A vertex has two texts that together pass 16 MiB as JSON, so an export writes each on its own line. A constraint that requires both refuses the first.
// Good: the export loads into a graph that has the constraint. CONTROL=1 stores shorter texts.
// Not in CI: it needs a heap of 2 GiB.
const { CONTROL, loneVoter, mustCommit, run, runAgainst } = require("../lib");

run(async () => {
  const node = await loneVoter("2g");
  const text = "\u0001".repeat(CONTROL ? 1e6 : 2e6);
  for (const name of ["front", "back"])
    await mustCommit(node, [{ put: ["Scan", 1], set: { [name]: text } }]);
  for (const name of ["front", "back"])
    await mustCommit(node, [
      { cypher: `CREATE CONSTRAINT ${name} FOR (s:Scan) REQUIRE s.${name} IS NOT NULL` },
    ]);
  if ((await runAgainst(node, "export", "graph.jsonl")).rc) throw Error("the export failed");
  await mustCommit(node, [{ delete: ["Scan", 1] }]);
  const loaded = await runAgainst(node, "import", "graph.jsonl");
  if (loaded.rc && !loaded.text.includes("constraint")) throw Error("it failed for another reason");
  return loaded.rc === 0;
});
