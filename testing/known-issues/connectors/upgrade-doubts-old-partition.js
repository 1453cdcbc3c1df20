// A partition is dropped before an earlier release makes its copy, and another slot keeps the record of that. The follower is upgraded with a large backlog
// of small transactions. Its old bookmark accounts for no departure, so it says that a partition has come and gone, and stops for good.
// Good: it goes on, as the earlier release does. The control has no other slot.
// Depends on timing.
// Not in CI: it needs release 0.3.0.
const { CONTROL, follow, log, nodeAndPostgres, release, run } = require("../lib");

run(async () => {
  const { pg, c, drain } =
    await nodeAndPostgres(`CREATE TABLE trips (id int PRIMARY KEY, note text) PARTITION BY RANGE (id);
    CREATE TABLE gone PARTITION OF trips FOR VALUES FROM (-9) TO (0);
    CREATE TABLE rest PARTITION OF trips DEFAULT`);
  if (!CONTROL) await pg.sql("SELECT pg_create_logical_replication_slot('other', 'pgoutput')");
  await pg.sql("DROP TABLE gone");
  process.env.ABREAST_JAVA_OPTS = "-Xmx192m"; // So that the backlog can be small.
  const old = await follow(pg.url, [], release("0.3.0")).ready();
  await drain(old);
  await old.stop();
  for (let i = 0; i < 80; i++)
    await pg.sql(
      `INSERT INTO trips SELECT generate_series(${i * 2000 + 1}, ${i * 2000 + 2000}), repeat('x', 200)`,
    );
  const f = await follow(pg.url).settled();
  await drain(f, 90000);
  log("rows:", await c.read("MATCH (t:trips) RETURN count(*)"), "; the follower is", f.state());
  return f.up;
});
