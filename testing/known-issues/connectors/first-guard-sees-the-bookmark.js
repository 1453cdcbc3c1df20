// An import's first line is guarded by a query with no label. The claim comes before that line, and steps aside only after `guard_failed`. So on an empty graph
// a `some` guard ("only if the graph is loaded") passes on the import's own vertex, and the line applies with exit 0; and a guard that computes with ids fails with query_failed,
// though the manual says that the vertex never makes the first line's guard fail. 0.3.0 is right in both. Good: exit 3 with nothing loaded, then exit 0. CONTROL=1 gives the queries a label.
const { run, setUp, log, CONTROL } = require("../lib/import");
run(async () => {
  const t = await setUp();
  const n = CONTROL ? "(n:Truck)" : "(n)";
  const load = async (guard) => {
    await t.wipe();
    t.file("a.jsonl", `${JSON.stringify({ if: [guard], do: [{ put: ["Truck", 2] }] })}\n`);
    await t.abreast("import", "a.jsonl");
    return t.one("MATCH (t:Truck) RETURN count(t)");
  };
  const some = await load({ some: `MATCH ${n} RETURN n` });
  const none = await load({ none: `MATCH ${n} WHERE n.id % 2 = 1 RETURN n` });
  log({ appliedThoughFalse: some, appliedWhenTrue: none });
  return some === 0 && none === 1;
});
