// A --param that starts like JSON and is broken is refused, but only if it has one line. A list read from a pretty-printed file, with a comma too many,
// is taken for plain text: the commit makes one vertex whose id is the whole file, and exits 0.
// Good: refused. CONTROL=1 gives the same broken list on one line.
const { run, setUp, log, CONTROL } = require("../lib/import");
run(async () => {
  const t = await setUp();
  const r = await t.abreast(
    "commit",
    "-p",
    `ids=${["[", "17,", "18,", "]"].join(CONTROL ? " " : "\n")}`,
    "--cypher",
    "UNWIND $ids AS id MERGE (:Truck {id: id})",
  );
  const got = await t.read("MATCH (t:Truck) RETURN t.id");
  log(`exit ${r.code}; trucks:`, got.flat());
  return got.length === 0;
});
