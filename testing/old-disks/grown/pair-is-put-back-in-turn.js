// Release 0.7.0 grows a cluster from two voters to five, and it is upgraded. While the other three are down, the first two are put back
// to when they were two, one after the other. So the first hears the second before that is put back too.
// Good: the pair acknowledges nothing, and catches up unasked once the others return.
// Its scene depends on timing.
const {
  commit,
  grownFromTwo,
  log,
  mustBeReady,
  read,
  restoreSnapshot,
  run,
  until,
} = require("../../known-issues/lib");

run(async () => {
  const { pair, others } = await grownFromTwo();
  const [a, b] = pair;
  function putBack(n) {
    restoreSnapshot(n);
    n.start([0, 1]);
  }
  const says = async (n, words) => JSON.stringify((await n.status()) ?? "").includes(words);
  await Promise.all(others.map((n) => n.stop()));
  b.start();
  putBack(a);
  await until(() => says(a, "to hear from"), 60000, "the first to hear the second");
  await b.stop();
  putBack(b);
  await until(async () => (await says(b, "is-current")) || a.isReady(), 60000, "the start to end");
  const answer = await commit(a, [{ put: ["Refund", 1] }]);
  log("at the pair, a commit got", answer);
  if (!answer.code || !(await says(b, "is-current"))) return false;

  for (const n of others) n.start();
  await mustBeReady([...pair, ...others]);
  const counts = await Promise.all(pair.map((n) => read(n, "MATCH (p:Payment) RETURN count(p)")));
  log("of 20 payments, the pair holds", counts);
  return counts.every(({ rows }) => rows[0][0] === 20);
});
