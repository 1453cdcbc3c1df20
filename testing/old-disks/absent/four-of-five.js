// Five voters lose power, and four come back. VOTERS=3 does the same with three.
// Good: they wait for longer than an absence takes to be noticed, go on once the last is written off, and lose no commit when it returns after all.
const { cluster, jvm, run, runAgainst, setting, until } = require("../../known-issues/lib");
const { startWriter } = require("../lib/writer");

run(async () => {
  const nodes = await cluster({ voters: setting("VOTERS", 5), java: jvm("512m", 2) });
  const [dead, ...left] = nodes;
  const writer = startWriter(nodes);
  if (!(await writer.goesOn(60))) throw Error("no commit before the power loss");

  await Promise.all(nodes.map((n) => n.stop()));
  for (const n of left) n.start();
  for (const n of left)
    await until(async () => (await n.status())?.waiting_for?.includes(dead.at), 90000, "a wait");
  if (await writer.goesOn(15)) return false;

  if ((await runAgainst(left[0], "voters", "write-off", dead.at, "--timeout=60")).rc) return false;
  if (!(await writer.goesOn(90))) return false;
  dead.start();
  return writer.isKeptBy(nodes);
});
