// Each of 1,000 lines deletes a vertex with 1,100 edges, which is far within a commit's limit. The import packs them into one commit, and then refuses a line
// that has no fault, with `too_large` and "correct it". Good: all load. CONTROL=1 has 900 edges on each.
const { run, setUp, log, lines, CONTROL } = require("../lib/import");
run(async () => {
  const t = await setUp();
  const EDGES = CONTROL ? 900 : 1100;
  await t.c.load(EDGES, (i) => ({ put: ["Item", i] }));
  await t.c.load(
    1000,
    (h) => [
      { put: ["List", h] },
      ...Array.from({ length: EDGES }, (_, i) => ({ link: [["List", h], "HAS", ["Item", i]] })),
    ],
    20,
  );
  t.file(
    "deletes.jsonl",
    lines(1000, (h) => JSON.stringify({ do: [{ delete: ["List", h] }] })),
  );
  const r = await t.abreast("import", "deletes.jsonl");
  log(`exit ${r.code}; lines not loaded: ${await t.one("MATCH (l:List) RETURN count(l)")} of 1000`);
  return r.code === 0;
});
