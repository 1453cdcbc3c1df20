// At each of two tables, four workers take turns with LOCK TABLE, for 300 ms each. The follower waits its turn at one. While it holds that lock, it waits
// for at most half of deadlock_timeout, so it leaves the other queue before its turn comes. It never makes its first copy.
// Good: it copies. The control holds each lock for 50 ms.
// Depends on timing.
const { CONTROL, follow, log, nodeAndPostgres, now, run, setting } = require("../lib");

run(async () => {
  const { pg } = await nodeAndPostgres(
    "CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (id int PRIMARY KEY)",
  );
  const seconds = setting("HOLD", CONTROL ? 0.05 : 0.3);
  for (const table of "aaaabbbb")
    (async () => {
      const worker = await pg.session();
      for (;;) await worker.query(`BEGIN; LOCK ${table}; SELECT pg_sleep(${seconds}); COMMIT`);
    })().catch(() => {});
  const start = now();
  const f = await follow(pg.url).settled(40000);
  log(`after ${Math.round((now() - start) / 1000)} s the follower is`, f.state());
  return f.up && /is ready/.test(f.out);
});
