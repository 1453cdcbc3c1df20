// The trucks have string ids, and a later command with --skip-dangling-edges forgets --id-type. Every edge is skipped, yet it prints "Loaded 1,000 changes".
// Good: it prints the number that it loaded. CONTROL=1 has one edge that does load, and the count is right.
const { run, setUp, log, lines, CONTROL } = require("../lib/import");
run(async () => {
  const t = await setUp();
  t.file("trucks.csv", `id\nA\nB\n${lines(1001, (i) => i + 1)}`);
  t.file(
    "follows.csv",
    `:START_ID(Truck),:END_ID(Truck)\n${lines(1000, (i) => `${i + 1},${i + 2}`)}${CONTROL ? "A,B\n" : ""}`,
  );
  await t.abreast("import", "--nodes", "Truck=trucks.csv", "--id-type", "string");
  const r = await t.abreast("import", "--edges", "FOLLOWS=follows.csv", "--skip-dangling-edges");
  const said = +(/Loaded ([\d,]+) changes/.exec(r.out)?.[1].replace(/,/g, "") ?? 0);
  const edges = await t.one("MATCH ()-[e]->() RETURN count(e)");
  log(`said to be loaded: ${said}; in the graph: ${edges}`);
  return said === edges;
});
