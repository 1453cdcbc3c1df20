// A partition gets a VACUUM FULL and a CLUSTER, which the follower sees and passes. Later, while it is down, the table is truncated and loaded again in small
// transactions. The slot still keeps the records of the two rewrites, so the follower takes the TRUNCATE for an unlogged spell, and stops for good.
// Good: it follows the reload, since a TRUNCATE raises no doubt. The control leaves out the CLUSTER.
// Depends on timing.
const { CONTROL, follow, log, nodeAndPostgres, run, setting, sleep } = require("../lib");

run(async () => {
  const { pg, c, drain } =
    await nodeAndPostgres(`CREATE TABLE trips (id int PRIMARY KEY, note text) PARTITION BY RANGE (id);
    CREATE TABLE rest PARTITION OF trips DEFAULT; INSERT INTO trips VALUES (0)`);
  process.env.ABREAST_JAVA_OPTS = "-Xmx192m"; // So that the backlog can be small.
  let f = await follow(pg.url).ready();
  await pg.sql("VACUUM FULL rest");
  await drain(f);
  if (!CONTROL) await pg.sql("CLUSTER rest USING rest_pkey");
  await drain(f);
  await sleep(setting("IDLE", 0));
  await f.stop();
  await pg.sql("TRUNCATE trips");
  for (let i = 0; i < 80; i++)
    await pg.sql(
      `INSERT INTO trips SELECT generate_series(${i * 2000 + 1}, ${i * 2000 + 2000}), repeat('x', 200)`,
    );
  f = await follow(pg.url).settled();
  await drain(f, 90000);
  log("rows:", await c.read("MATCH (t:trips) RETURN count(*)"), "; the follower is", f.state());
  return f.up;
});
