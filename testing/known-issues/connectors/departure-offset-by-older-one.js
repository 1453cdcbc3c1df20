// An old partition is dropped while a long reader, such as pg_dump, is at work, and the first copy counts its dead entry. The follower
// stops and the reader ends, so that entry no longer counts. Then a filled table is attached, over 32 MiB of rows are written, and it is detached
// again. The count is the same as before, so a revision between the two steps lacks its rows.
// Good: the follower stops, or every revision is a state that PostgreSQL had. The control has no long reader.
// Depends on timing.
const { run, setUp, follow, log, CONTROL } = require("../lib/postgres");
run(async () => {
  const { pg, c, drain } =
    await setUp(`CREATE TABLE totals (id int PRIMARY KEY, n int); INSERT INTO totals VALUES (1, 0);
    CREATE TABLE trips (id int PRIMARY KEY) PARTITION BY RANGE (id);
    CREATE TABLE early PARTITION OF trips FOR VALUES FROM (0) TO (10)`);
  const reader = await pg.session();
  if (!CONTROL) await reader.query("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE totals");
  await pg.sql("DROP TABLE early");
  await (await follow(pg.url).ready()).stop();
  await reader.end();
  log("departures:", await c.read("MATCH (f:AbreastFollower) RETURN f.departures"));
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
     INSERT INTO mark SELECT generate_series(2, 150000), 0`,
    `ALTER TABLE trips DETACH PARTITION late; ${count}; DELETE FROM mark WHERE id > 1`,
  );
  const f = await follow(pg.url).settled();
  await drain(f, 120000);
  log("[total, count] in each push:", states, "; the follower is", f.state());
  return states.every(([total, rows]) => total === rows);
});
