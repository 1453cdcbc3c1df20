// An import with `add` lines meets a full graph. The operator raises --graph-mib and reruns it, and some other client commits while it checks its files.
// It is refused with "another run of this import has ended", and a warning that it may load twice, though no run has loaded anything.
// Good: the rerun loads, as with release 0.5.0. CONTROL=1 leaves out the other commit.
// Depends on timing.
const { run, setUp, log, lines, ready, connect, sleep, CONTROL } = require("../lib/import");

run(async () => {
  const args = ["--graph-mib", "16"];
  const t = await setUp({ args });
  let id = 0;
  for (const size of [100000, 1000, 1])
    while (
      (await t.c.commit([{ put: ["Fill", id++], set: { s: "x".repeat(size) } }])).op === "committed"
    );
  t.file(
    "fees.jsonl",
    lines(20000, (i) => JSON.stringify({ do: [{ put: ["Fee", i], add: { n: 1 } }] })),
  );
  if (!(await t.abreast("import", "fees.jsonl"))) throw Error("the graph was not full");
  await t.node.stop("SIGTERM");
  args[1] = "64";
  t.node.start();
  if (!(await ready(t.node))) throw Error(t.node.tail());
  for (let i = 0; (await t.node.metrics()).graph_limit_bytes < 60 << 20; i++, await sleep(200))
    if (i === 100) throw Error("the limit did not rise");
  const c = await connect();
  const rerun = t.start(["import", "fees.jsonl"]);
  await new Promise((checking) => rerun.stderr.once("data", checking));
  if (!CONTROL) await c.must([{ put: ["Other", 1] }]);
  await rerun.done;
  const [[loaded]] = await c.read("MATCH (f:Fee) RETURN count(f)");
  log(`lines loaded: ${loaded} of 20000`);
  return loaded === 20000;
});
