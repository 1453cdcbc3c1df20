// A file gives an edge the unique number 1, then 2, and passes 1 to another edge. It loads once. Loaded again, it is refused at its first row.
// Good: it loads again, as it does for vertices. CONTROL=1 gives the other edge the number 3.
const { CONTROL, loneVoter, mustCommit, run, runAgainst, writeFile } = require("../lib");

run(async () => {
  const node = await loneVoter("512m");
  await mustCommit(node, [{ put: ["Account", 1] }]);
  await mustCommit(node, [
    { cypher: "CREATE CONSTRAINT receipt FOR ()-[p:PAID]-() REQUIRE p.receipt IS UNIQUE" },
  ]);
  // Each file is a batch of its own.
  const options = ["a,1", "a,2", CONTROL ? "b,3" : "b,1"].flatMap((row, i) => [
    "--edges",
    `PAID=${writeFile(`paid-${i}.csv`, `:START_ID(Account),:END_ID(Account),:KEY,receipt\n1,1,${row}\n`)}`,
  ]);
  if ((await runAgainst(node, "import", ...options)).rc) throw Error("the first import failed");
  const { rc, text } = await runAgainst(node, "import", ...options);
  if (rc && !text.includes("constraint")) throw Error("it failed for another reason");
  return rc === 0;
});
