// One transaction makes a table, fills it, and attaches it as a partition, while the follower is down or behind. Then
// PostgreSQL crashes. The follower tells "attached" from "made in its place" by `cmin` in pg_attribute, which the log
// doesn't carry: recovery sets it to 0. So it takes the partition for a new one, and goes on without its rows.
// Good: it stops, as it does in the control, where PostgreSQL restarts cleanly.
const { run, setUp, follow, log, CONTROL } = require("../lib/postgres");
run(async () => {
  const { pg, judge } =
    await setUp(`CREATE TABLE trips (id int PRIMARY KEY, km int) PARTITION BY RANGE (id);
    CREATE TABLE early PARTITION OF trips FOR VALUES FROM (0) TO (10); INSERT INTO trips VALUES (1, 1)`);
  await (await follow(pg.url).ready()).stop();
  await pg.sql(
    "CREATE TABLE late (LIKE trips); INSERT INTO late VALUES (11, 5), (12, 5); ALTER TABLE trips ATTACH PARTITION late FOR VALUES FROM (10) TO (20)",
  );
  await pg.stop(CONTROL ? "fast" : "immediate");
  await pg.start();
  const ok = await judge(
    await follow(pg.url).settled(),
    "SELECT id, km FROM trips ORDER BY 1",
    "MATCH (t:trips) RETURN t.id, t.km ORDER BY t.id",
  );
  log(`a wrong graph with the follower running: ${!ok}`);
  return ok;
});
