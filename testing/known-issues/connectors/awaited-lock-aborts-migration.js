// Depends on timing.
// The follower waits its turn at table a, behind an index build. A migration alters b, and then queues for a, behind the follower. The build ends
// just under deadlock_timeout later. The follower gets a, keeps it and waits for b, so PostgreSQL aborts the migration as a deadlock.
// Good: the migration commits. The control has no follower.
const { run, setUp, follow, until, sleep, log, E, CONTROL } = require("../lib/postgres");
run(async () => {
  const { pg } = await setUp(
    "CREATE TABLE a (id int PRIMARY KEY, n int); CREATE TABLE b (id int PRIMARY KEY)",
  );
  const [build, migration] = [await pg.session(), await pg.session()];
  await build.query("BEGIN; CREATE INDEX ON a (n)");
  if (!CONTROL) {
    const f = follow(pg.url);
    const waiting =
      "SELECT 1 FROM pg_locks WHERE relation = 'a'::regclass AND waitstart < now() - interval '0.3 s'";
    if (!(await until(async () => (await pg.sql(waiting)).length, 30000)))
      throw Error(`the follower does not wait: ${f.out}`);
  }
  await migration.query("BEGIN; ALTER TABLE b ADD x int");
  const outcome = migration.query("ALTER TABLE a ADD x int; COMMIT").then(
    () => "committed",
    (e) => `${e.message}: ${e.detail}`,
  );
  await sleep(E("BUILD_MS", 940));
  await build.query("COMMIT");
  log("the migration:", await outcome);
  return (await outcome) === "committed";
});
