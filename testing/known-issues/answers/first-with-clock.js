// A delta's `first` is too late when time alone changed a member. docs/protocol.md says that "the group at first - 1 is the same
// as at base", but a read at first - 1 already has the change, and has had it for up to a second's worth of revisions.
// Good: for every delta, a read at first - 1 equals the push before.
// CONTROL=1 changes the member by writes, and not by the clock.
// Depends on timing.
const { E, log, cluster, connect, run, sleep, now } = require("../lib/harness");
run(async () => {
  await cluster({ java: "-Xmx512m -XX:ActiveProcessorCount=4" });
  const w = await connect();
  const c = await connect();
  const t0 = Date.now() + 2000;
  const seen = [];
  await w.load(20, (i) => ({ put: ["Load", i], set: { due: t0 + 370 * i } }));
  const query = `MATCH (l:Load) WHERE ${E("CONTROL") ? "l.late = true" : "l.due < timestamp()"} RETURN count(l)`;
  let held;
  await c.watch(query, {}, (g, m) => {
    if (m.first) seen.push({ ...m, held });
    held = JSON.stringify(g.rows.m);
  }).ready;
  for (let i = 0, t = now(); now() - t < 10000; i++, await sleep(10))
    await w.must([
      i % 37
        ? { put: ["Other", 0], set: { i } }
        : { put: ["Load", i / 37], set: { late: true }, if_exists: true },
    ]);
  let wrong = 0;
  for (const d of seen) {
    const before = JSON.stringify(await c.read(query, {}, { at: d.first - 1 }));
    if (before !== d.held && ++wrong <= 3)
      log(
        `delta ${d.base} to ${d.revision} says first ${d.first}; the group was ${d.held} at ${d.base}, and ${before} at ${d.first - 1}`,
      );
  }
  if (!seen.length) throw Error("no deltas");
  log(`${wrong} of ${seen.length} deltas had a wrong first`);
  return wrong === 0;
});
