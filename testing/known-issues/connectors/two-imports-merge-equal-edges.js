// Two files each have an equal payment between the same two accounts, with no key. Imported together, they make two edges.
// Imported one after the other, the second passes for a repeat of the first, with a warning.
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
  const payments = ["may", "june"].map((month) => [
    "--edges",
    `PAID=${writeFile(`paid-${month}.csv`, ":START_ID,:END_ID,cents\n1,2,500\n")}`,
  ]);
  if ((await load(...(CONTROL ? payments.flat() : payments[0]))).rc)
    throw Error("the first import failed");
  if (!CONTROL && (await load(...payments[1])).rc) return true;
  const { rows } = await read(node, "MATCH ()-[p:PAID]->() RETURN p.cents");
  log("the payments are", rows);
  return rows.length === 2;
});
