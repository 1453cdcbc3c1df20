// A partitioned table is truncated as a whole, and then gets a new partition, as a nightly job does. The follower compares
// the TRUNCATE with the partitions of its newest look at the catalog, and stops with "only some partitions were truncated".
// Each step alone is one that it follows, and the pair is not among those for which the manual says that it stops.
// Good: it follows both. The control takes them in the other order.
// Depends on timing.
const { run, setUp, follow, log, CONTROL } = require("../lib/postgres");
run(async () => {
  const { pg, judge } =
    await setUp(`CREATE TABLE trips (id int PRIMARY KEY) PARTITION BY RANGE (id);
    CREATE TABLE early PARTITION OF trips FOR VALUES FROM (0) TO (10); INSERT INTO trips VALUES (1)`);
  const f = await follow(pg.url).ready();
  const steps = [
    "TRUNCATE trips",
    "CREATE TABLE late PARTITION OF trips FOR VALUES FROM (10) TO (20)",
  ];
  await pg.sql((CONTROL ? steps.reverse() : steps).join(";"), "INSERT INTO trips VALUES (11)");
  const same = await judge(f, "SELECT id FROM trips", "MATCH (t:trips) RETURN t.id");
  log(`followed: ${same && f.up}`);
  return same && f.up;
});
