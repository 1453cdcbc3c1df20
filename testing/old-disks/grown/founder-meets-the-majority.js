// In a cluster that release 0.7.0 grew from one voter to three, all lose power. The first comes back from a snapshot of when it was alone, and
// leads in a new term before the others start. With CHECKPOINT=1 they have written a checkpoint.
// Good: all three serve the cluster's 20 commits, and no revision repeats.
const { run, log, E, sleep, connect } = require("../../known-issues/lib/harness");
const { allReady, mustBeReady, commit, read } = require("../../known-issues/lib/nodes");
const grown = require("../../known-issues/lib/grown");
run(async () => {
  const { a, b, c, voters, last, putBack } = await grown();
  const w = await connect(b.port);
  while (E("CHECKPOINT", 0) && ![b, c].every((n) => n.said(/Wrote a/).length))
    await w.must([{ put: ["Note", 1], set: { text: `${Math.random()}`.padEnd(2e6, "a") } }]);
  await Promise.all(voters.map((n) => n.stop()));
  putBack();
  // The upgrade took elections, so it needs as many starts to have the highest term.
  for (let starts = 0; starts < 4; starts++) {
    await a.stop();
    await mustBeReady([a.start([0])]);
  }
  for (const n of [b, c]) n.start();
  if (!(await allReady(voters))) return false;
  await sleep(3000);
  await allReady(voters);
  const seen = await Promise.all(
    voters.map((n) => read(n, "MATCH (p:Payment {by: 'three'}) RETURN count(p)")),
  );
  const next = await commit(a, [{ put: ["Payment", "later"] }]);
  log({ seen, next });
  return seen.every((r) => r.rows?.[0][0] === 20) && next.revision > last.revision;
});
