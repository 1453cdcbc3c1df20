// "Each line is the body of a commit", but a line that calls a named write, which `abreast commit` takes, is refused as "unexpected end of the query".
// Good: it loads, or the message says that an import can't call named writes. CONTROL=1 spells the statement out.
const { run, setUp, log, CONTROL } = require("../lib/import");
run(async () => {
  const t = await setUp();
  const cypher = "MERGE (t:Truck {id: $id}) SET t.trips = coalesce(t.trips, 0) + 1";
  t.file("names.json", JSON.stringify({ trip: { do: [{ cypher }] } }));
  await t.abreast("define", "names.json");
  const line = JSON.stringify(
    CONTROL ? { do: [{ cypher, params: { id: 17 } }] } : { name: "trip", params: { id: 17 } },
  );
  t.file("trips.jsonl", `${line}\n`);
  if ((await t.abreast("commit", line)).code !== 0) throw Error("the line is no commit");
  const r = await t.abreast("import", "trips.jsonl");
  log(`import: exit ${r.code}; trips: ${await t.one("MATCH (t:Truck) RETURN t.trips")} of 2`);
  return r.code === 0 || /named/.test(r.err);
});
