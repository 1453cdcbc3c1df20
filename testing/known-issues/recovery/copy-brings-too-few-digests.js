// A replica is down while the voters go on, so it copies the graph afresh and keeps its old files in before-copy-1. Later only its folder is left.
// The voters' digests are deleted, which stands in for an absence of over a million log entries.
// `recover` exits with 3, since that folder "can't be compared" with the one that it has kept. With --choose it succeeds.
// Good: `recover` needs no --choose. CONTROL=1 leaves the replica up, so that it takes no copy.
// Its scene depends on timing.
const fs = require("node:fs");
const {
  cli,
  cluster,
  CONTROL,
  jvm,
  keptIn,
  log,
  mustBeReady,
  mustCommit,
  mustRun,
  read,
  run,
  startNode,
  until,
} = require("../lib");

const checkpointsOf = (n) =>
  fs
    .readdirSync(`${n.data}/checkpoints`)
    .filter((name) => name.endsWith(".checkpoint"))
    .join();
const stopAll = (nodes) => Promise.all(nodes.map((n) => n.stop("SIGTERM")));

run(async () => {
  const settings = { java: jvm("512m", 2), args: ["--graph-mib", "512"] };
  const voters = await cluster({ voters: 3, ...settings });
  const replica = startNode(3, [0, 1, 2], settings);
  await mustBeReady(replica);
  const write = async (text) => {
    const { revision } = await mustCommit(voters[0], [{ put: ["Note", 0], set: { text } }]);
    const hasIt = async () => (await read(replica, "RETURN 1")).revision >= revision;
    if (replica.up) await until(hasIt, 30000, "the replica to catch up");
  };
  await write("before");
  if (!CONTROL) await replica.stop("SIGTERM");

  // Voters that restart from a checkpoint can't send the commits from before it.
  const before = voters.map(checkpointsOf);
  for (let i = 0; voters.some((n) => checkpointsOf(n) === before[n.i]); i++) {
    if (i === 200) throw Error("a voter wrote no checkpoint");
    await write(`${i}`.padEnd(1e6, "a"));
  }
  await stopAll(voters);
  for (const n of voters) fs.rmSync(`${n.data}/digests`, { recursive: true, force: true });
  await mustBeReady(voters.map((n) => n.start()));
  await mustBeReady(CONTROL ? replica : replica.start());
  await write("after");
  await stopAll([replica, ...voters]);
  const kept = keptIn(replica);
  if (kept.length !== (CONTROL ? 0 : 1)) throw Error(`the replica keeps [${kept}]`);

  const { rc, text } = await cli("recover", "--data", replica.data);
  log(`recover exits with ${rc}:\n${text}`);
  if (rc === 0) return true;
  if (!text.includes("can't be compared")) throw Error("recover failed for another reason");
  log((await mustRun("recover", "--data", replica.data, "--choose", replica.data)).text);
  return false;
});
