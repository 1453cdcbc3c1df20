// A new replica stalls while it copies the graph, and its source restarts. A purge then succeeds, and the replica keeps the erased name.
// Right: the purge fails, or the name is gone. CONTROL=1 leaves the restart out.
// Depends on timing.
const fs = require("node:fs");
const {
  CONTROL,
  cluster,
  connect,
  mustBeReady,
  mustRun,
  optionsFor,
  poll,
  purgeIsHonest,
  run,
  startNode,
  storeDriver,
} = require("../lib");

run(async () => {
  const [voter] = await cluster();
  await storeDriver(voter);
  await (await connect()).load(
    6000,
    (i) => ({ put: ["Scan", i], set: { data: "x".repeat(10000) } }),
    500,
  );
  // After this, the log can't be replayed to a newcomer.
  await mustRun("purge", ...optionsFor(voter));

  const replica = startNode(1, [0]);
  const folder = `${replica.data}/checkpoints`;
  const hasCopy = () =>
    fs.existsSync(folder) && fs.readdirSync(folder).some((file) => file.endsWith(".checkpoint"));
  if (!(await poll(hasCopy, 90000, 1))) throw Error("no copy came");
  replica.signal("SIGSTOP");
  if ((await voter.status()).summary.nodes > 1) throw Error("the replica was stopped too late");
  if (!CONTROL) {
    await voter.stop("SIGTERM");
    await mustBeReady(voter.start());
  }
  return purgeIsHonest(voter, replica, () => replica.signal("SIGCONT"));
});
