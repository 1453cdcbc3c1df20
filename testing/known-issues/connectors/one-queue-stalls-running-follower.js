// Four workers take turns with LOCK TABLE at one partition, for 300 ms each, and it is vacuumed in full once. The running follower holds no lock, but
// asks for a row of it with waits of half of deadlock_timeout, so its turn never comes. It applies nothing more, of any table, and says nothing.
// Good: it waits for its turn, as docs/postgres.md says. The control holds each lock for 15 ms.
// Depends on timing.
const { run, setUp, follow, log, sleep, E, CONTROL } = require("../lib/postgres");
run(async () => {
  const { pg, drain } =
    await setUp(`CREATE TABLE trips (id int PRIMARY KEY) PARTITION BY RANGE (id);
    CREATE TABLE rest PARTITION OF trips DEFAULT; INSERT INTO trips VALUES (1)`);
  const f = await follow(pg.url).ready();
  for (let i = 0; i < 4; i++)
    (async () => {
      const worker = await pg.session();
      const seconds = E("HOLD", CONTROL ? 0.015 : 0.3);
      for (;;) await worker.query(`BEGIN; LOCK rest; SELECT pg_sleep(${seconds}); COMMIT`);
    })().catch(() => {});
  await sleep(1000);
  await drain(f);
  await pg.sql("VACUUM FULL rest");
  const isApplied = await drain(f, 30000).then(
    () => f.up,
    () => false,
  );
  log("an update of another table has applied:", isApplied, "; the follower is", f.state());
  return isApplied;
});
