// Three workers take turns with LOCK TABLE on one partition, for 100 ms each. The follower waits its turn only at the parent, which is free,
// and leaves the partition's queue before its turn comes, every time. So it never makes its first copy, and says nothing.
// Good: it copies, as release 0.5.0 does. The control has no worker.
// Depends on timing.
const { run, setUp, follow, log, now, CONTROL } = require("../lib/postgres");
run(async () => {
  const { pg } = await setUp(`CREATE TABLE jobs (id int PRIMARY KEY) PARTITION BY RANGE (id);
    CREATE TABLE jobs_new PARTITION OF jobs DEFAULT`);
  for (let i = 0; i < (CONTROL ? 0 : 3); i++)
    (async () => {
      const worker = await pg.session();
      for (;;) await worker.query("BEGIN; LOCK TABLE jobs_new; SELECT pg_sleep(0.1); COMMIT");
    })().catch(() => {});
  const start = now();
  const f = await follow(pg.url).settled(60000);
  log(`after ${Math.round((now() - start) / 1000)} s the follower is`, f.state());
  return f.up && /is ready/.test(f.out);
});
