// After two new values of an enum, the follower starts while a migration reindexes one table and then alters another. The audit gets its
// locks on both tables, and then waits for the index with no timeout while it holds them. PostgreSQL aborts the migration as a deadlock.
// Good: the migration commits, as with 0.4.0. CONTROL=1 adds one value. PARTITION=1 alters a partition and then its table instead.
// Depends on timing.
const { run, setUp, follow, log, sleep, until, E, CONTROL } = require("../lib/postgres");
run(async () => {
  const { pg, drain } = await setUp(`CREATE TYPE state AS ENUM ('new');
    CREATE TABLE vans (id int PRIMARY KEY, state state); INSERT INTO vans VALUES (1, 'new');
    CREATE TABLE jobs (id int PRIMARY KEY, state state) PARTITION BY RANGE (id);
    CREATE TABLE jobs_0 PARTITION OF jobs FOR VALUES FROM (-10) TO (0);
    CREATE TABLE jobs_1 PARTITION OF jobs FOR VALUES FROM (0) TO (10); INSERT INTO jobs VALUES (1, 'new')`);
  await (await follow(pg.url).ready()).stop();
  await pg.sql("ALTER TYPE state ADD VALUE 'held'");
  if (!CONTROL) await pg.sql("ALTER TYPE state ADD VALUE 'lost'");
  await pg.sql("UPDATE vans SET state = 'held'; UPDATE jobs SET state = 'held'");
  const first = E("PARTITION") ? "ALTER TABLE jobs_1 ADD CHECK (id >= 0)" : "REINDEX TABLE vans";
  const migration = await pg.session();
  await migration.query(`BEGIN; ${first}`);
  const f = follow(pg.url);
  const waiting = "SELECT left(query, 160) FROM pg_stat_activity WHERE wait_event_type = 'Lock'";
  log("the follower waits in:", (await until(async () => (await pg.sql(waiting))[0], 5000)) ?? "-");
  await sleep(1500);
  const outcome = await migration.query("ALTER TABLE jobs ADD note text; COMMIT").then(
    () => "committed",
    (e) => e.message,
  );
  await migration.end();
  log("the migration:", outcome);
  await drain(f);
  return outcome === "committed";
});
