// Packages are known by two :ID columns, a name and a version. A version "2.0" passes the check and --dry-run, and is refused only while loading:
// tens of thousands of rows and an _Import vertex stay in the graph. The message advises --id-type string, which changes nothing.
// Good: the file loads, at least with that option, and a refusal loads nothing. CONTROL=1 has the version "2.1".
const { run, setUp, log, lines, CONTROL } = require("../lib/import");
run(async () => {
  const t = await setUp();
  const graph = () => t.read("MATCH (n) RETURN labels(n)[0], count(n)");
  t.file(
    "packages.csv",
    `name:ID,version:ID\n${lines(50000, (i) => `lib${i},1.5`)}parser,${CONTROL ? "2.1" : "2.0"}\n`,
  );
  await t.abreast("import", "--nodes", "Package=packages.csv", "--dry-run");
  const r = await t.abreast("import", "--nodes", "Package=packages.csv");
  const left = await graph();
  const advised = await t.abreast(
    "import",
    "--nodes",
    "Package=packages.csv",
    "--id-type",
    "string",
  );
  log(
    `exit ${r.code} with this in the graph:`,
    left,
    `; with --id-type string: exit ${advised.code}`,
  );
  return (r.code === 0 || left.length === 0) && advised.code === 0;
});
