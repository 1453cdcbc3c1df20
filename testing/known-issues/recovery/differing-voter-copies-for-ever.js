// A restarted follower decides one commit otherwise than the other two. While no other commit comes, nobody notices: it only
// "waits to catch up". After the next commit it is set aside, copies the leader's old checkpoint, replays the log, and differs
// again, about twice a second until the leader happens to write a new checkpoint. Each round deletes `set-aside-2`.
// (The graphs differ as in refused-commit-hides-a-label.js. With that mended, this script can show nothing.)
// Good: it is set aside once, and is ready again. CONTROL=1: the graphs agree.
const { run, log, E, sleep } = require("../lib/harness");
const { commit, allReady } = require("../lib/nodes");
run(async () => {
  const { a, c, book } = await require("../lib/differ")({ differs: !E("CONTROL", 0) });
  const rounds = () => c.said(/data is not the cluster's/).length;
  await book(a);
  await sleep(15000);
  log("15 s after the commit:", {
    setAside: rounds(),
    waitingFor: (await c.status())?.waiting_for,
  });
  await commit(a, [{ put: ["Load", 2] }]);
  await sleep(30000);
  const figure = { timesSetAsideIn30Seconds: rounds(), ready: !!(await allReady([c], 5000)) };
  log(figure);
  return figure.timesSetAsideIn30Seconds <= 1 && figure.ready;
});
