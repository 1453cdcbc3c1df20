// Release 0.7.0 grows a cluster from two voters to five, and it is upgraded. The first two are then put back to when they were two, and are
// started with all five as their --voters, while the other three are paused.
// Good: the pair acknowledges nothing, and all five end up with the same rows.
// Its scene depends on timing.
const {
  callCurrent,
  grownAndUpgraded,
  leader,
  log,
  network,
  restoreSnapshot,
  run,
} = require("../../known-issues/lib");
const { allAgree, tryToCommit, write } = require("../lib/steps");

run(async () => {
  const { nodes: all } = await network(5);
  const [pair, others] = [all.slice(0, 2), all.slice(2)];
  await grownAndUpgraded(all, 2, ["Early", 1]);
  await write(all[0], "Payment", 100);
  await Promise.all(pair.map((n) => n.stop()));
  await leader(others);

  for (const n of others) n.signal("SIGSTOP");
  for (const n of pair) restoreSnapshot(n);
  for (const n of pair) callCurrent(n);
  for (const n of pair) n.start();
  const given = await tryToCommit(pair[0]);
  log("the pair acknowledged", given);
  if (given.length > 0) return false;
  for (const n of others) n.signal("SIGCONT");
  return allAgree(all, 100);
});
