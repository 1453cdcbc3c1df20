// Release 0.7.0 grows a cluster from one voter to three, and it is upgraded. The first is put back to when it was alone, with its old --voters,
// and takes commits while the others are paused. They go on, and are restarted in turn so that it may lead.
// Good: no other voter halts, and all three have every commit of the cluster's and none of its own.
// Its scene depends on timing.
const {
  addVoter,
  leader,
  log,
  run,
  sleep,
  snapshot,
  startNode,
} = require("../../known-issues/lib");
const { allAgree, oldNode, tryToCommit, up, write } = require("../lib/steps");

run(async () => {
  const three = [0, 1, 2];
  const old = [oldNode(0, [0])];
  await write(old[0], "First", 1);
  await old[0].stop("SIGTERM");
  const putBack = snapshot(old[0]);
  await write(old[0].start(), "Early", 5);
  for (const i of [1, 2]) {
    old.push(oldNode(i, three));
    await addVoter(old[i], old[0]);
    await up(old[i]);
  }
  await Promise.all(old.map((n) => n.stop("SIGTERM")));
  const all = three.map((i) => startNode(i, three));
  const [founder, ...others] = all;
  for (const n of all) await up(n);
  await write(founder, "Payment", 100);
  await founder.stop();
  await leader(others);

  for (const n of others) n.signal("SIGSTOP");
  putBack();
  log("the founder acknowledged", await tryToCommit(founder.start([0])));
  for (const n of others) n.signal("SIGCONT");
  await sleep(5000);
  for (let restarts = 0; restarts < 4 && others.every((n) => n.up); restarts++) {
    const leading = await leader(all);
    if (!others.includes(leading)) break;
    await leading.stop("SIGTERM");
    await up(leading.start());
  }
  return allAgree(all, 100);
});
