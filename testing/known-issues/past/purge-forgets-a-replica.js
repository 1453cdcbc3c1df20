// A replica is down for two days, in which a driver is deleted. The purge succeeds, and the replica returns with the name in a file.
// Right: the purge fails, or the name is gone. CONTROL=1 moves the clocks by 20 hours.
// Its scene depends on timing.
const {
  CONTROL,
  mustBeReady,
  purgeIsHonest,
  run,
  shiftedClock,
  sleep,
  startNode,
  storeDriver,
} = require("../lib");

run(async () => {
  const [voter, replica] = [startNode(0, [0]), startNode(1, [0])];
  await mustBeReady(voter, replica);
  await storeDriver(replica);
  await sleep(3000);
  for (const n of [replica, voter]) {
    await n.stop("SIGTERM");
    n.env = shiftedClock(CONTROL ? "+20h" : "+2d");
  }
  await mustBeReady(voter.start());
  return purgeIsHonest(voter, replica, () => replica.start());
});
