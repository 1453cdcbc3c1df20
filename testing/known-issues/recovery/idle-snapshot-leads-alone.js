// A lone voter of release 0.7.0 is restarted, and a snapshot is taken before its next commit. Its files are then those of a clean stop.
// That release grows the cluster to three, which are later down. The snapshot is put back with no reboot, and gives out a revision again.
// Good: it acknowledges nothing. CONTROL=1 commits once between the restart and the snapshot.
// Its scene depends on timing.
const {
  addVoter,
  cluster,
  commit,
  CONTROL,
  log,
  mustBeReady,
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
  await first.stop();
  await mustBeReady(first.start());
  if (CONTROL) await mustCommit(first, [{ put: ["Payment", 0] }]);
  const putBack = snapshot(first);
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
