// While the follower is down, a partition's row is changed while it is unlogged, over 32 MiB of rows are written, and then every row
// of the partition is written again. That looks like a VACUUM FULL, so a revision within the backlog lacks the unlogged change.
// Good: the follower stops, or every revision is a state that PostgreSQL had. The control leaves another row of the partition alone.
// Depends on timing.
const { run, setUp, follow, log, CONTROL } = require("../lib/postgres");
run(async () => {
  const { pg, c, drain } =
    await setUp(`CREATE TABLE totals (id int PRIMARY KEY, km int); INSERT INTO totals VALUES (1, 0);
    CREATE TABLE trips (id int PRIMARY KEY, km int) PARTITION BY RANGE (id);
    CREATE TABLE rest PARTITION OF trips DEFAULT;
    INSERT INTO trips SELECT generate_series(1, ${CONTROL ? 2 : 1}), 0`);
  await (await follow(pg.url).ready()).stop();
  const members = {
    total: { query: "MATCH (t:totals) RETURN t.km" },
    trips: { query: "MATCH (t:trips) RETURN sum(t.km)" },
  };
  const states = [];
  await c.group(members, ({ rows }) => states.push([rows.total[0][0], rows.trips[0][0]])).ready;
  const drive = "UPDATE trips SET km = km + 1 WHERE id = 1; UPDATE totals SET km = km + 1";
  await pg.sql(
    `ALTER TABLE rest SET UNLOGGED; ${drive}; ALTER TABLE rest SET LOGGED`,
    "INSERT INTO mark SELECT generate_series(2, 150000), 0",
    `${drive}; DELETE FROM mark WHERE id > 1`,
  );
  await drain(await follow(pg.url).settled(), 120000);
  log("[total, sum] in each push:", states);
  return states.every(([total, sum]) => total === sum);
});
