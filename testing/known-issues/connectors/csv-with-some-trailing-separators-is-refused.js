// Only some rows of a CSV file end in a separator. Every field is quoted, so no value can have shifted, but the import refuses the file.
// Good: it accepts the file. CONTROL=1 leaves out that separator.
const { CONTROL, cli, log, run, writeFile } = require("../lib");

run(async () => {
  const file = writeFile("trucks.csv", `"id","name"\n"1","x"\n"2","y"${CONTROL ? "" : ","}\n`);
  const result = await cli("import", "--dry-run", "--nodes", `Truck=${file}`);
  log(result);
  return !result.rc;
});
