// One command loads an edge to a truck that the graph has, and then JSON lines, of which the first retires that truck. It is killed, and run again unchanged.
// The rerun checks the edges that it has already loaded, and stops with "Nothing is loaded", which is false. With the option that it advises, it is refused as other input.
// Any other writer's delete does the same. Good: the rerun goes on. CONTROL=1 retires a truck that no edge names.
const { run, setUp, log, lines, sleep, CONTROL } = require("../lib/import");
run(async () => {
  const t = await setUp();
  const N = 200000;
  await t.c.must([{ put: ["Truck", 1] }, { put: ["Truck", 2] }, { put: ["Load", 5] }]);
  t.file("on.csv", ":START_ID(Load),:END_ID(Truck)\n5,1\n");
  t.file(
    "day.jsonl",
    `${JSON.stringify({ do: [{ delete: ["Truck", CONTROL ? 2 : 1] }] })}\n${lines(N, (i) => JSON.stringify({ do: [{ put: ["Account", i], add: { balance: 10 } }] }))}`,
  );
  const args = ["--edges", "ON=on.csv", "day.jsonl"];
  const p = t.start("import", args);
  while (p.exitCode === null && !((await t.one("MATCH (b:_Import) RETURN b.batches")) >= 10))
    await sleep(2);
  p.kill("SIGKILL");
  if ((await p.done).code !== "SIGKILL") throw Error("the first run ended before the kill");
  const r = await t.abreast("import", ...args);
  if (r.code) await t.abreast("import", ...args, "--skip-dangling-edges");
  const paid = await t.one("MATCH (a:Account {balance: 10}) RETURN count(a)");
  log(`the rerun exits ${r.code}; lines loaded: ${paid} of ${N}`);
  return r.code === 0 && paid === N;
});
