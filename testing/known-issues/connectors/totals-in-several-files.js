// Two monthly sheets each end in a row of totals. Either is refused alone, but named together they load a vertex "Total".
// Good: refused, with nothing loaded. CONTROL=1 names them in two options.
const { run, setUp, log, CONTROL } = require("../lib/import");
run(async () => {
  const t = await setUp();
  t.file("jan.csv", "id,tons\n1,10\n2,20\n3,5\nTotal,35\n");
  t.file("feb.csv", "id,tons\n4,1\n5,2\n6,4\nTotal,7\n");
  await t.abreast(
    "import",
    ...(CONTROL
      ? ["--nodes", "Load=jan.csv", "--nodes", "Load=feb.csv"]
      : ["--nodes", "Load=jan.csv,feb.csv"]),
  );
  const totals = await t.read("MATCH (l:Load {id: 'Total'}) RETURN l.id, l.tons");
  log(`rows of totals in the graph: ${totals.length}`, totals);
  return totals.length === 0;
});
