// A read `at` a revision that is a moment old gets too_expensive if it joins by `=` with a label of over 4,000 vertices for each MiB
// of the node's heap. Its index is newer than that revision, and the table that would stand in for it doesn't fit.
// Good: the read gives the same count at both revisions. CONTROL=1 has the index built before the older revision.
const { connect, CONTROL, log, loneVoter, run, setting } = require("../lib");

run(async () => {
  await loneVoter("128m");
  const c = await connect();
  const query = "MATCH (o:Order) MATCH (c:Customer {number: o.customer}) RETURN count(*)";
  await c.load(setting("N", 600000), (i) => ({ put: ["Customer", i], set: { number: i } }), 2000);
  await c.load(2000, (i) => ({ put: ["Order", i], set: { customer: 7 * i } }));
  if (CONTROL) await c.read(query, {});
  const older = (await c.must([])).revision;
  const newest = (await c.must([])).revision;
  const counts = [];
  for (const at of [newest, older]) {
    const rows = await c.read(query, {}, { at });
    log(`at ${at}:`, rows.code ?? rows);
    counts.push(rows[0]?.[0]);
  }
  if (counts[0] !== 2000) throw Error("the read fails at the newest revision too");
  return counts[1] === 2000;
});
