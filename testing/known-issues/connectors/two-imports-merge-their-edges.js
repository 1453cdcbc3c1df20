// Two files each have one payment between the same two accounts, with no key. Imported together, they make two edges.
// Imported one after the other, the second overwrites the first, and only then warns.
// Good: both payments are there, or the second import is refused. CONTROL=1 imports the files together.
const { CONTROL, log, loneVoter, read, run, runAgainst, writeFile } = require("../lib");

run(async () => {
  const node = await loneVoter("512m");
  const load = (...args) =>
    runAgainst(
      node,
      "import",
      "--nodes",
      `Account=${writeFile("accounts.csv", "id\n1\n2\n")}`,
      ...args,
    );
  const payments = [500, 700].map((cents) => [
    "--edges",
    `PAID=${writeFile(`paid-${cents}.csv`, `:START_ID,:END_ID,cents\n1,2,${cents}\n`)}`,
  ]);
  if ((await load(...(CONTROL ? payments.flat() : payments[0]))).rc)
    throw Error("the first import failed");
  if (!CONTROL && (await load(...payments[1])).rc) return true;
  const { rows } = await read(node, "MATCH ()-[p:PAID]->() RETURN p.cents");
  log("the payments are", rows);
  return rows.length === 2;
});
