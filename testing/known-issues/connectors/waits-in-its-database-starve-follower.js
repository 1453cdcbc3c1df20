// At each of two tables, four workers take turns with LOCK TABLE, for 15 ms each. In the same database, other sessions queue for an advisory lock for about a second.
// The follower counts those as about to look for a deadlock, so it never waits for its second lock at all. It never copies.
// Good: it copies, since each queue takes under a tenth of a second. The control has no advisory lock.
// Depends on timing.
const { CONTROL, follow, log, nodeAndPostgres, now, run, sleep } = require("../lib");

run(async () => {
  const { pg } = await nodeAndPostgres(
    "CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (id int PRIMARY KEY)",
  );
  const repeat = (sql) =>
    (async () => {
      const worker = await pg.session();
      for (;;) await worker.query(sql);
    })().catch(() => {});
  for (let i = 0; i < (CONTROL ? 0 : 5); i++)
    repeat("SELECT pg_advisory_xact_lock(1), pg_sleep(0.3)");
  await sleep(2000);
  for (const table of "aaaabbbb") repeat(`BEGIN; LOCK ${table}; SELECT pg_sleep(0.015); COMMIT`);
  const start = now();
  const f = await follow(pg.url).settled(40000);
  log(`after ${Math.round((now() - start) / 1000)} s the follower is`, f.state());
  return f.up && /is ready/.test(f.out);
});
