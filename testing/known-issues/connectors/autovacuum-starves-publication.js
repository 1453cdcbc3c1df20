// Several tables wait for a slow automatic vacuum. The follower makes it give way on one table at a time, but lets go of each at once,
// so a vacuum is back on one of them whenever it tries to publish them all. It never starts, says nothing, and cancels every vacuum.
// Good: it copies within seconds, as release 0.5.0 does. The control has no automatic vacuum.
// Depends on timing.
const { run, setUp, follow, until, log, now, fs, E, CONTROL } = require("../lib/postgres");
run(async () => {
  const tables = Array.from({ length: E("TABLES", 8) }, (_, i) => `t${i}`);
  // The costs make a small table take as long as a large one does.
  const settings = {
    autovacuum: CONTROL ? "off" : "on",
    autovacuum_naptime: E("NAPTIME", 2),
    autovacuum_vacuum_cost_delay: 100,
    autovacuum_vacuum_cost_limit: 1,
  };
  const { pg } = await setUp(
    tables
      .map(
        (t) => `CREATE TABLE ${t} (id int PRIMARY KEY, n int) WITH (fillfactor = 10);
          INSERT INTO ${t} SELECT generate_series(1, 5000), 0; UPDATE ${t} SET n = 1`,
      )
      .join(";"),
    { settings },
  );
  const vacuums = "SELECT 1 FROM pg_stat_progress_vacuum WHERE relid::regclass::text ~ '^t[0-9]'";
  if (
    !CONTROL &&
    !(await until(async () => (await pg.sql(vacuums)).length >= E("BUSY", 2), 200000))
  )
    throw Error("no vacuum began");
  const start = now();
  const f = await follow(pg.url).settled(E("WAIT", 90) * 1000);
  const cancels = fs.readFileSync(`${pg.top}/log`, "utf8").split("canceling autovacuum").length - 1;
  log(
    `after ${Math.round((now() - start) / 1000)} s and ${cancels} cancelled vacuums it is`,
    f.state(),
  );
  return f.up && /is ready/.test(f.out);
});
