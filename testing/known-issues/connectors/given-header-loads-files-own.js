// --header renames the columns of a file that has a header of its own, which differs in one word. The header loads as a vertex with exit 0,
// even where its word is the column's very name ("id" under id:ID). Good: refused, or two vertices. CONTROL=1 leaves ":ID" out.
const { run, setUp, log, CONTROL } = require("../lib/import");
run(async () => {
  const t = await setUp();
  t.file("p.csv", "id,title\n1,Anne\n2,Bo\n");
  await t.abreast(
    "import",
    "--nodes",
    "P=p.csv",
    "--header",
    `p.csv=${CONTROL ? "id" : "id:ID"},name`,
  );
  const ids = (await t.read("MATCH (p:P) RETURN p.id")).flat();
  log(ids);
  return !ids.includes("id");
});
