// A string that only just fits a request of 16 MiB is stored and exported. `import` adds its bookmark to that line's
// commit, which then is too large, so the export can't be loaded again. Good: it can. CONTROL=1 uses 1,000 bytes less.
const { E, log, ready, connect, run } = require("../lib/harness");
const { dir, node, cli } = require("../lib/operator");
run(async () => {
  const [a, b] = [0, 1].map((i) => node(i, [i]));
  const file = `${dir()}/all.jsonl`;
  for (const n of [a, b]) if (!(await ready(n))) throw Error(n.tail());
  const wrote = await (await connect(a.port)).commit([
    { put: ["Scan", 1], set: { image: "x".repeat((16 << 20) - 120 - 1000 * E("CONTROL", 0)) } },
  ]);
  if (wrote.op !== "committed") {
    log("the write was refused:", wrote.code);
    return true;
  }
  if ((await cli("export", file, "--url", a.url)).rc) throw Error("no export");
  const r = await cli("import", file, "--url", b.url);
  log(`import exits ${r.rc}: ${r.text.split("\n").find((l) => /^abreast:/.test(l)) ?? "done"}`);
  return r.rc === 0;
});
