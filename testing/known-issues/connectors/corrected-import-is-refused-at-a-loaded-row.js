// Plates are unique. A CSV file gives truck 1 the plate A, later the plate B, and then passes A to truck 2. A row near the end repeats a
// plate, and is refused. The user corrects that row and runs the command again, as it says. CSV rows count as safe to repeat, so it
// starts over, and now the first row is refused, because truck 2 has A. The corrected file, which an empty graph takes, never loads.
// Good: the second run loads the rest. CONTROL=1 gives truck 2 a new plate instead of A.
const { connect, CONTROL, list, log, loneVoter, run, runAgainst, writeFile } = require("../lib");

run(async () => {
  const node = await loneVoter("1g");
  const c = await connect();
  await c.must([{ cypher: "CREATE CONSTRAINT plate FOR (t:Truck) REQUIRE t.plate IS UNIQUE" }]);
  function load(plate) {
    const rows = [
      "id,plate",
      "1,A",
      ...list(1500, (i) => `${i + 10},P${i}`),
      "1,B",
      CONTROL ? "2,C" : "2,A",
      `3,${plate}`,
      "4,E",
    ];
    return runAgainst(
      node,
      "import",
      "--nodes",
      `Truck=${writeFile("plates.csv", rows.join("\n"))}`,
    );
  }
  if (!/line 1505/.test((await load("B")).text)) throw Error("the faulty row was not refused");
  const again = await load("D");
  const [[trucks]] = await c.read("MATCH (t:Truck) RETURN count(t)");
  log(`the corrected file exits with ${again.rc}, and the graph has ${trucks} of 1504 trucks`);
  return again.rc === 0 && trucks === 1504;
});
