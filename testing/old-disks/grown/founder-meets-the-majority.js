// In a cluster that release 0.7.0 grew from one voter to three, all lose power. The first comes back from a snapshot of when it was alone, and
// leads in a new term before the others start. With CHECKPOINT=1 they have written a checkpoint.
// Good: all three serve the cluster's 20 commits, and no revision repeats.
// Its scene depends on timing.
const {
  allReady,
  callCurrent,
  commit,
  connect,
  grownFromOne,
  log,
  mustBeReady,
  read,
  run,
  setting,
  sleep,
  until,
} = require("../../known-issues/lib");
const { REJOIN_MS } = require("../lib/steps");

run(async () => {
  const { a, b, c, voters, last, putBack } = await grownFromOne();
  const w = await connect(b.port);
  while (setting("CHECKPOINT", 0) && ![b, c].every((n) => n.linesWith(/Wrote a/).length))
    await w.must([{ put: ["Note", 1], set: { text: `${Math.random()}`.padEnd(2e6, "a") } }]);
  await Promise.all(voters.map((n) => n.stop()));
  putBack();
  callCurrent(a);
  // The upgrade took elections, so it needs as many starts to have the highest term.
  for (let starts = 0; starts < 4; starts++) {
    await a.stop();
    await mustBeReady([a.start([0])]);
  }
  for (const n of [b, c]) n.start();
  if (!(await allReady(voters, REJOIN_MS))) return false;
  await sleep(3000);
  // A busy machine may get a request refused for the moment, but not for all this time.
  const served = (ask) =>
    until(async () => {
      const answer = await ask();
      return !answer.code && answer;
    }, REJOIN_MS);
  const seen = await Promise.all(
    voters.map((n) => served(() => read(n, "MATCH (p:Payment {by: 'three'}) RETURN count(p)"))),
  );
  const next = await served(() => commit(a, [{ put: ["Payment", "later"] }]));
  log({ seen, next });
  return seen.every((answer) => answer?.rows[0][0] === 20) && next?.revision > last.revision;
});
