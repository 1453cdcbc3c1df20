// Release 0.7.0 grows a cluster from one voter to three, and it is upgraded. The first is put back to when it was alone, with its old --voters,
// and takes commits while the others are paused. They go on, and are restarted in turn so that it may lead.
// Good: no other voter halts, and all three have every commit of the cluster's and none of its own.
// Its scene depends on timing.
const { callCurrent, grownFromOne, leader, log, run, sleep } = require("../../known-issues/lib");
const { allAgree, tryToCommit, up, write } = require("../lib/steps");

run(async () => {
  const { voters: all, putBack } = await grownFromOne();
  const [founder, ...others] = all;
  await write(founder, "Payment", 100);
  await founder.stop();
  await leader(others);

  for (const n of others) n.signal("SIGSTOP");
  putBack();
  callCurrent(founder);
  log("the founder acknowledged", await tryToCommit(founder.start([0])));
  for (const n of others) n.signal("SIGCONT");
  await sleep(5000);
  for (let restarts = 0; restarts < 4 && others.every((n) => n.up); restarts++) {
    const leading = await leader(all);
    if (!others.includes(leading)) break;
    await leading.stop("SIGTERM");
    await up(leading.start());
  }
  return allAgree(all, 101);
});
