// A corrected file gives a patient another ward. The import adds an edge to that ward, and the edge to the old one stays.
// Right: the edges agree with the column, or the import is refused. CONTROL=1 leaves the ward as it was.
const { CONTROL, abreast, cluster, log, read, run, writeFile } = require("../lib");

run(async () => {
  const [n] = await cluster();
  const load = (ward, ...more) =>
    abreast(
      n,
      "import",
      "--nodes",
      `Ward=${writeFile("wards.csv", "id\n7\n8\n")}`,
      "--nodes",
      `Patient=${writeFile("patients.csv", `id,ward_id\n1,${ward}\n`)}`,
      "--foreign-key",
      "Patient.ward_id=IN:Ward",
      ...more,
    );
  if ((await load(7)).rc) throw Error("the first import failed");
  const { rc } = await load(CONTROL ? 7 : 8, "--overwrite-edges");
  const { rows } = await read(n, "MATCH (:Patient)-[:IN]->(w) RETURN w.id");
  log("wards:", rows);
  return rc !== 0 || rows.length === 1;
});
