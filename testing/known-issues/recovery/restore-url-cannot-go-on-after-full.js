// `abreast restore --url` meets the graph's limit, and says "correct it and run the command again". The operator raises
// the limit as the manual says, and runs it again with the same file. It is refused, since the first run deleted its
// bookmark and the cluster is no longer empty. The cluster serves part of the backup, and nothing in it says so.
// Good: the second run goes on. CONTROL=1 has the higher limit from the start.
const { E, log, ready, connect, run } = require("../lib/harness");
const { dir, node, cli } = require("../lib/operator");
run(async () => {
  const a = node(0, [0]);
  const b = node(1, [1], undefined, ["--graph-mib", E("CONTROL", 0) ? "100" : "4"]);
  const file = `${dir()}/all.abreast`;
  for (const n of [a, b]) if (!(await ready(n))) throw Error(n.tail());
  await (await connect(a.port)).load(40000, (i) => [
    { put: ["Truck", i], set: { note: "x".repeat(200) } },
  ]);
  if ((await cli("backup", file, "--url", a.url)).rc) throw Error("no backup");
  const restore = async () => {
    const r = await cli("restore", file, "--url", b.url);
    log(`exit ${r.rc}: ${r.text.split("\n").pop()}`);
    return r.rc;
  };
  if (await restore()) {
    await b.stop("SIGTERM");
    b.args = ["--graph-mib", "100"];
    b.start();
    if (!(await ready(b))) throw Error(b.tail());
    await restore();
  }
  const [[trucks]] = await (await connect(b.port)).read("MATCH (t:Truck) RETURN count(t)");
  log(`restored ${trucks} of 40000 vertices`);
  return trucks === 40000;
});
