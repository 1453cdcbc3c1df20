// Release 0.7.0 grows a cluster from two voters to five, and it is upgraded. The first two are then put back to when they were two, and are
// started with all five as their --voters, while the other three are paused.
// Good: the pair acknowledges nothing, and all five end up with the same rows.
// Its scene depends on timing.
const { addVoter, leader, log, run, snapshot, startNode } = require("../../known-issues/lib");
const { allAgree, callCurrent, oldNode, tryToCommit, up, write } = require("../lib/steps");

run(async () => {
  const five = [0, 1, 2, 3, 4];
  const old = [0, 1].map((i) => oldNode(i, [0, 1]));
  await write(old[0], "Early", 1);
  await Promise.all(old.map((n) => n.stop()));
  const putBacks = old.map(snapshot);
  for (const n of old) n.start();
  for (const i of [2, 3, 4]) {
    old.push(oldNode(i, five));
    await addVoter(old[i], old[0]);
    await up(old[i]);
  }
  await Promise.all(old.map((n) => n.stop("SIGTERM")));
  const all = five.map((i) => startNode(i, five));
  const [pair, others] = [all.slice(0, 2), all.slice(2)];
  for (const n of all) await up(n);
  await write(all[0], "Payment", 100);
  await Promise.all(pair.map((n) => n.stop()));
  await leader(others);

  for (const n of others) n.signal("SIGSTOP");
  for (const putBack of putBacks) putBack();
  for (const n of pair) callCurrent(n);
  for (const n of pair) n.start();
  const given = await tryToCommit(pair[0]);
  log("the pair acknowledged", given);
  if (given.length > 0) return false;
  for (const n of others) n.signal("SIGCONT");
  return allAgree(all, 100);
});
