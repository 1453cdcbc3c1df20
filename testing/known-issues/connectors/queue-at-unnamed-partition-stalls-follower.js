// Four workers take turns with LOCK TABLE at one partition, for 300 ms each, and it is vacuumed in full once. The follower's user may read it only through its table,
// so the follower holds that table's lock as it waits, for half of deadlock_timeout, and its turn never comes. It applies nothing more, of any table.
// Good: it gets its turn. The control holds each lock for 15 ms.
// Depends on timing.
const { CONTROL, follow, log, nodeAndPostgres, run, setting, sleep } = require("../lib");

run(async () => {
  const { pg, drain } =
    await nodeAndPostgres(`CREATE TABLE trips (id int PRIMARY KEY) PARTITION BY RANGE (id);
    CREATE TABLE rest PARTITION OF trips DEFAULT; INSERT INTO trips VALUES (1);
    CREATE ROLE app LOGIN REPLICATION; GRANT CREATE ON DATABASE postgres TO app;
    ALTER TABLE trips OWNER TO app; ALTER TABLE mark OWNER TO app`);
  const f = await follow(pg.url.replace("postgres@", "app@")).ready();
  for (let i = 0; i < 4; i++)
    (async () => {
      const worker = await pg.session();
      const seconds = setting("HOLD", CONTROL ? 0.015 : 0.3);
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
