// A lone voter of release 0.7.0 is stopped cleanly, and its folder is copied. That release then grows the cluster to three, which are later down.
// The copy is put back with no reboot, so it looks like an upgrade. It leads alone, and gives out a revision again.
// Good: it acknowledges nothing. CONTROL=1 kills the voter before the copy.
// Its scene depends on timing.
const {
  addVoter,
  cluster,
  commit,
  CONTROL,
  log,
  mustCommit,
  release,
  run,
  snapshot,
  startNode,
  until,
  upgrade,
} = require("../lib");

run(async () => {
  const launcher = release("0.7.0");
  const [first] = await cluster({ launcher });
  await mustCommit(first, [{ put: ["Payment", 1] }]);
  await first.stop(CONTROL ? "SIGKILL" : "SIGTERM");
  const putBack = snapshot(first);
  first.start();
  const others = [1, 2].map((i) => startNode(i, [0, 1, 2], { launcher }));
  for (const n of others) await addVoter(n, first);
  const { revision } = await mustCommit(first, [{ put: ["Payment", 2] }]);
  await Promise.all([first, ...others].map((n) => n.stop()));

  putBack();
  await upgrade(first);
  const asks = () => first.said().includes("is-current");
  await until(() => asks() || first.isReady(), 90000, "the start to end");
  const answer = await (asks() ? commit : mustCommit)(first, [{ put: ["Refund", 1] }]);
  log(`the cluster was at revision ${revision}. At the copy, a commit got`, answer);
  return !!answer.code;
});
