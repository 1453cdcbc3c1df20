// The manual says that `export` needs up to twice the size of a backup in memory. But it makes the text of 1,000 vertices at a time, for
// several runs at once, in a heap of a quarter of the machine. With documents of 100 KB it dies on a machine of three times the backup's size.
// Good: the export is written. CONTROL=1 has as many bytes in values of 1 KB. -XX:MaxRAM stands for the machine.
// Depends on timing.
const { E, log, ready, connect, run, fs, cp, LAUNCHER } = require("../lib/harness");
const { dir, node, cli } = require("../lib/operator");
run(async () => {
  const a = node(0, [0]);
  if (!(await ready(a))) throw Error(a.tail());
  const size = E("CONTROL", 0) ? 1000 : 100000;
  const file = `${dir()}/backup`;
  await (await connect(a.port)).load(
    3e8 / size,
    (i) => ({ put: ["Scan", i], set: { text: `${i}`.padEnd(size, ".") } }),
    2e6 / size,
  );
  log((await cli("backup", file, "--url", a.url)).text);
  await a.stop();
  const r = cp.spawnSync(LAUNCHER, ["export", "--backup", file, `${dir()}/graph.jsonl`], {
    encoding: "utf8",
    timeout: 120000,
    env: { ...process.env, ABREAST_JAVA_OPTS: `-XX:MaxRAM=${3 * fs.statSync(file).size}` },
  });
  log(
    `export: exit ${r.status}: ${r.stderr
      .trim()
      .split("\n")
      .filter((l) => !/^\s+(at |\.\.\.)/.test(l))
      .slice(-2)
      .join("\n")}`,
  );
  return r.status === 0;
});
