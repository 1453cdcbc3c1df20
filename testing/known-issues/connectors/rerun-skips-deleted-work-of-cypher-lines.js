// An import of Cypher lines stops halfway. The user deletes what it has made, and runs it again. It goes on where it stopped, and exits with 0.
// Right: it loads all, or asks. CONTROL=1 has puts in place of the statements.
const { CONTROL, abreast, cluster, mustCommit, read, run, writeFile } = require("../lib");

run(async () => {
  const [n] = await cluster();
  const truck = (id) =>
    CONTROL
      ? { put: ["Truck", id], add: { trips: 1 } }
      : { cypher: `CREATE (:Truck {id: ${id}, trips: 1})` };
  const lines = [{ do: [truck(1)] }, { if: [{ exists: ["Depot", 1] }], do: [truck(2)] }];
  const file = writeFile("trucks.jsonl", lines.map((line) => JSON.stringify(line)).join("\n"));
  const trucks = async () => (await read(n, "MATCH (t:Truck) RETURN count(t)")).rows[0][0];
  await abreast(n, "import", file);
  if ((await trucks()) !== 1) throw Error("it did not stop halfway");
  await mustCommit(n, [{ put: ["Depot", 1] }, { delete: ["Truck", 1] }]);
  const again = await abreast(n, "import", file);
  return again.rc !== 0 || (await trucks()) === 2;
});
