// Two files have the stay with the id 102, which is its edge's key. The second row becomes a further edge.
// Right: the two are merged, or the import is refused. CONTROL=1 heads the column :KEY.
const { CONTROL, abreast, cluster, log, read, run, writeFile } = require("../lib");

run(async () => {
  const [n] = await cluster();
  const header = `${CONTROL ? ":KEY" : "id"},patient_id,ward_id,nights\n`;
  const { rc } = await abreast(
    n,
    "import",
    "--nodes",
    `Patient=${writeFile("patients.csv", "id\n1\n")}`,
    "--nodes",
    `Ward=${writeFile("wards.csv", "id\n7\n")}`,
    "--edges",
    `STAY=${writeFile("january.csv", `${header}101,1,7,2\n102,1,7,5\n`)}`,
    "--edges",
    `STAY=${writeFile("february.csv", `${header}102,1,7,5\n`)}`,
  );
  const { rows } = await read(n, "MATCH ()-[s:STAY]->() RETURN elementId(s)");
  log(rows);
  return rc !== 0 || rows.length === 2;
});
