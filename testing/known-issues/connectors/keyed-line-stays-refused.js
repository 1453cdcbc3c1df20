// A JSON line with `writer` and `seq` is refused by its guard. The graph is corrected and the import run again, as the message and the manual say.
// It is refused again with "["Truck",1] does not exist", though the truck exists: the answer is the first one, replayed.
// Good: the line applies, or the message says that it needs a new seq. CONTROL=1 leaves out `writer` and `seq`.
const { run, setUp, log, CONTROL } = require("../lib/import");
run(async () => {
  const t = await setUp();
  t.file(
    "trips.jsonl",
    `${JSON.stringify({ ...(CONTROL ? {} : { writer: "depot", seq: 1 }), if: [{ exists: ["Truck", 1] }], do: [{ put: ["Truck", 1], add: { trips: 1 } }] })}\n`,
  );
  await t.abreast("import", "trips.jsonl");
  await t.abreast("commit", '{"do":[{"put":["Truck",1]}]}');
  const r = await t.abreast("import", "trips.jsonl");
  log(
    `after the graph was corrected: exit ${r.code}, trips: ${await t.one("MATCH (t:Truck) RETURN t.trips")}`,
  );
  return r.code === 0 || /\bseq\b/.test(r.err);
});
