// A read `at` a revision that is a moment old gets too_expensive every time, while the same query takes milliseconds at the newest.
// The read waits for its index to be built, but an index answers only from that revision on, so the read scans for each row.
// Good: the read gives the same count at both revisions. CONTROL=1 has the index built before the older revision.
// Depends on timing.
const { E, log, cluster, connect, run } = require("../lib/harness");
run(async () => {
  await cluster({ java: "-Xmx512m -XX:ActiveProcessorCount=4" });
  const c = await connect();
  const query = "MATCH (o:Order) MATCH (c:Customer {email: o.email}) RETURN count(*)";
  await c.load(20000, (i) => ({
    put: ["Customer", i],
    set: { email: `customer${i}@example.com` },
  }));
  await c.load(2000, (i) => ({
    put: ["Order", i],
    set: { email: `customer${7 * i}@example.com` },
  }));
  if (E("CONTROL")) await c.read(query, {});
  const older = (await c.must([])).revision;
  const newest = (await c.must([])).revision;
  let failed = 0;
  for (const at of [older, newest, older]) {
    const rows = await c.read(query, {}, { at });
    log(`at ${at}:`, rows.code ?? rows);
    failed += rows[0]?.[0] !== 2000;
  }
  log(`${failed} of 3 reads failed`);
  return failed === 0;
});
