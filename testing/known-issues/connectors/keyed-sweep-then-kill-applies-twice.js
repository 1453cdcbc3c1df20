// A file has a line with `add`, and then a line with a `writer` and `seq` that sweeps out vertices with no edges, the import's bookmark among them. A keyed line doesn't write the
// bookmark anew: a later commit does. The command is killed in between, and run again as the manual says. It finds no bookmark, and applies the earlier lines twice, with exit 0.
// Good: the balance is 10. CONTROL=1 sweeps one label only.
// Depends on timing.
const { run, setUp, log, CONTROL } = require("../lib/import");
run(async () => {
  const t = await setUp();
  await t.c.must([
    { put: ["Account", 1] },
    { put: ["Account", 2] },
    { put: ["Bank", 1] },
    { cypher: "MATCH (a:Account {id: 1}), (b:Bank) CREATE (a)-[:AT]->(b)" },
  ]);
  t.file(
    "night.jsonl",
    [
      { do: [{ put: ["Account", 1], add: { balance: 10 } }] },
      {
        writer: "night",
        seq: 1,
        do: [
          { cypher: `MATCH (n${CONTROL ? ":Account" : ""}) WHERE NOT EXISTS { (n)--() } DELETE n` },
        ],
      },
    ]
      .map((l) => `${JSON.stringify(l)}\n`)
      .join(""),
  );
  let p;
  await t.c.watch(
    "MATCH (a:Account {id: 2}) RETURN a.id",
    {},
    (g) => g.rows.m.length || p.kill("SIGKILL"),
  ).ready;
  p = t.start("import", ["night.jsonl"]);
  const first = await p.done;
  t.show(first);
  if (/Loaded/.test(first.out)) throw Error("the kill came too late");
  log("left:", await t.read("MATCH (b:_Import) RETURN b.id, b.batches"));
  await t.abreast("import", "night.jsonl");
  const balance = await t.one("MATCH (a:Account {id: 1}) RETURN a.balance");
  log(`balance: ${balance}`);
  return balance === 10;
});
