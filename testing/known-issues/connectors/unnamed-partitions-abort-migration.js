// The follower's user owns a table, and another role made its partitions. The follower locks those with one statement, which waits for half of
// deadlock_timeout at each. Two are locked for under that time, and a migration has the third. PostgreSQL aborts the migration as a deadlock.
// Good: the migration commits. In the control the user may read the partitions by name.
// Depends on timing.
const { run, setUp, follow, log, sleep, until, CONTROL } = require("../lib/postgres");
run(async () => {
  const { pg } = await setUp(`CREATE ROLE app LOGIN REPLICATION;
    GRANT CREATE ON DATABASE postgres TO app;
    CREATE TABLE trips (id int PRIMARY KEY, fee numeric) PARTITION BY LIST (id);
    CREATE TABLE p1 PARTITION OF trips FOR VALUES IN (1);
    CREATE TABLE p2 PARTITION OF trips FOR VALUES IN (2);
    CREATE TABLE p3 PARTITION OF trips FOR VALUES IN (3);
    ALTER TABLE trips OWNER TO app; ALTER TABLE mark OWNER TO app;
    ${CONTROL ? "GRANT SELECT ON p1, p2, p3 TO app" : ""}`);
  const [one, two, migration, watcher] = await Promise.all([1, 2, 3, 4].map(() => pg.session()));
  await one.query("BEGIN; TRUNCATE p1");
  await two.query("BEGIN; TRUNCATE p2");
  await migration.query("BEGIN; TRUNCATE p3");
  const f = follow(pg.url.replace("postgres@", "app@"));
  const waiting =
    "SELECT FROM pg_locks WHERE clock_timestamp() - waitstart BETWEEN '10 ms' AND '60 ms'";
  if (!(await until(async () => (await watcher.query(waiting)).rowCount, 30000, 5)))
    throw Error(`the follower never waited: ${f.out}`);
  const outcome = migration.query("ALTER TABLE trips ADD note text; COMMIT").then(
    () => "committed",
    (e) => `${e.message}: ${e.detail}`,
  );
  await sleep(350);
  await one.query("COMMIT");
  await sleep(400);
  await two.query("COMMIT");
  log("the migration:", await outcome);
  return (await outcome) === "committed";
});
