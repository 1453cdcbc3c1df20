// A backup has 1,000 jobs. A restore needs one more, its own, so it stops at the last, and leaves the graph closed.
// Right: it ends, or refuses before it loads anything. CONTROL=1 has 999 jobs.
const {
  CONTROL,
  abreast,
  list,
  mustBeReady,
  mustCommit,
  mustRun,
  optionsFor,
  read,
  run,
  startNode,
} = require("../lib");

run(async () => {
  const [from, to] = [startNode(0, [0]), startNode(1, [1])];
  await mustBeReady(from, to);
  const jobs = list(CONTROL ? 999 : 1000, (i) => ({ put: `sync-${i}`, token: "a7" }));
  await mustCommit(from, [{ put: ["Load", 1] }], { jobs });
  await mustRun("backup", "backup", ...optionsFor(from));
  const { rc } = await abreast(to, "restore", "backup");
  return rc === 0 || (await read(to, "MATCH (l:Load) RETURN l")).rows.length === 0;
});
