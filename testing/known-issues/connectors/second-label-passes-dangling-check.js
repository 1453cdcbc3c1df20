// Ferries are loaded as Ferry:Boat. An edge file with :START_ID(Boat) loads in the same command. In a later one, the check for dangling edges finds the boats,
// but the edges name ["Boat",1], which is no vertex. So the import stops half way, with or without --skip-dangling-edges.
// Good: the edges load, or the import is refused with nothing loaded. CONTROL=1 writes :START_ID(Ferry).
const { run, setUp, log, CONTROL } = require("../lib/import");
run(async () => {
  const t = await setUp();
  t.file("ferries.csv", "id\n1\n2\n");
  t.file("harbours.csv", "id\n10\n");
  t.file("at.csv", `:START_ID(${CONTROL ? "Ferry" : "Boat"}),:END_ID(Harbour)\n1,10\n2,10\n`);
  await t.abreast("import", "--nodes", "Ferry:Boat=ferries.csv");
  const r = await t.abreast("import", "--nodes", "Harbour=harbours.csv", "--edges", "AT=at.csv");
  const [harbours, edges] = [
    await t.one("MATCH (h:Harbour) RETURN count(h)"),
    await t.one("MATCH ()-[e:AT]->() RETURN count(e)"),
  ];
  log(`exit ${r.code}, with ${harbours} of 1 harbours and ${edges} of 2 edges loaded`);
  return r.code === 0 ? edges === 2 : harbours === 0;
});
