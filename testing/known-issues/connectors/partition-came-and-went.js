// While the follower is down, a filled table is attached, over 32 MiB of rows are written, and the table is detached again.
// That leaves no trace, and the backlog is too large for one batch, so a revision between the two steps lacks its rows.
// Good: the follower stops, or every revision is a state that PostgreSQL had. The control writes few rows.
// Depends on timing.
const { run, setUp, follow, log, CONTROL } = require("../lib/postgres");
run(async () => {
  const { pg, c, drain } =
    await setUp(`CREATE TABLE totals (id int PRIMARY KEY, n int); INSERT INTO totals VALUES (1, 0);
    CREATE TABLE trips (id int PRIMARY KEY) PARTITION BY RANGE (id)`);
  await (await follow(pg.url).ready()).stop();
  const members = {
    total: { query: "MATCH (t:totals) RETURN t.n" },
    trips: { query: "MATCH (t:trips) RETURN count(*)" },
  };
  const states = [];
  await c.group(members, ({ rows }) => states.push([rows.total[0][0], rows.trips[0][0]])).ready;
  const count = "UPDATE totals SET n = (SELECT count(*) FROM trips)";
  await pg.sql(
    "CREATE TABLE late (LIKE trips); INSERT INTO late VALUES (11), (12)",
    `ALTER TABLE trips ATTACH PARTITION late DEFAULT; ${count};
     INSERT INTO mark SELECT generate_series(2, ${CONTROL ? 9000 : 150000}), 0`,
    `ALTER TABLE trips DETACH PARTITION late; ${count}; DELETE FROM mark WHERE id > 1`,
  );
  await drain(await follow(pg.url).settled(), 120000);
  log("[total, count] in each push:", states);
  return states.every(([total, rows]) => total === rows);
});
