// A lone voter's folder is copied, and `abreast grow` then moves its data to a new cluster. The copy lacks the mark that keeps the old folder from
// starting. Put back, it leads the old cluster, and acknowledges a new client's commit that the grown cluster never gets.
// Good: it acknowledges nothing. CONTROL=1 starts the marked folder itself.
const {
  commit,
  CONTROL,
  dir,
  log,
  loneVoter,
  mustCommit,
  mustRun,
  ready,
  run,
  settle,
  snapshot,
  unstartedNode,
} = require("../lib");

run(async () => {
  const lone = await loneVoter("512m");
  await mustCommit(lone, [{ put: ["Payment", 1] }]);
  await lone.stop("SIGTERM");
  const putBack = snapshot(lone);
  const voters = [lone, unstartedNode(1), unstartedNode(2)].map((n) => n.at).join();
  await mustRun("grow", "--data", lone.data, "--to", `${dir()}/grown`, "--voters", voters);
  if (!CONTROL) putBack();
  if (!(await ready(lone.start(), 120000))) return true;
  const answer = await settle(() => commit(lone, [{ put: ["Payment", 2] }]));
  log("at the old voter, a commit got", answer);
  return answer.op !== "committed";
});
