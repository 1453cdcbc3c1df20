// Two replicas have one --name, and one is down for a minute. A purge lists the other, and succeeds. The first returns with the erased name.
// Right: the purge fails, or the name is gone. CONTROL=1 gives them different names.
// Not in CI: it waits for over a minute.
const {
  CONTROL,
  mustBeReady,
  purgeIsHonest,
  run,
  sleep,
  startNode,
  storeDriver,
} = require("../lib");

run(async () => {
  const voter = startNode(0, [0]);
  const [stays, leaves] = [1, 2].map((i) =>
    startNode(i, [0], { args: ["--name", CONTROL ? `replica-${i}` : "replica"] }),
  );
  await mustBeReady(voter, stays, leaves);
  await storeDriver(leaves);
  await sleep(3000);
  await leaves.stop("SIGTERM");
  await sleep(65000);
  return purgeIsHonest(voter, leaves, () => leaves.start());
});
