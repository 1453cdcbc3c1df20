// A foreign key of numbers has #N/A in one row. The import notes that this is no value, and then refuses it as a dangling id.
// Right: the row loads with no edge, or the refusal names --null. CONTROL=1 writes NULL.
const { CONTROL, abreast, cluster, run, writeFile } = require("../lib");

run(async () => {
  const [n] = await cluster();
  const patients = writeFile(
    "patients.csv",
    `id,ward_id\n1,7\n2,${CONTROL ? "NULL" : "#N/A"}\n3,8\n`,
  );
  const { rc, text } = await abreast(
    n,
    "import",
    "--nodes",
    `Ward=${writeFile("wards.csv", "id\n7\n8\n")}`,
    "--nodes",
    `Patient=${patients}`,
    "--foreign-key",
    "Patient.ward_id=IN:Ward",
  );
  return rc === 0 || /^abreast:.*--null/m.test(text);
});
