// Rows enter or leave a partitioned table without passing through the stream, and the follower goes on.
// 1. While it is down: a partition is made unlogged, changed, and logged again.
// 2. While it is down: a filled table is attached, a transaction relies on its rows, and it is detached again.
// 3. While it RUNS, in one transaction: a new partition is made UNLOGGED, loaded, and set LOGGED, as bulk loaders do.
//    The manual's caveat covers only changes that are undone while the follower is down.
// Good: the follower stops, or every state of the graph is one that PostgreSQL had.
const { run, setUp, follow, log, sleep, CONTROL } = require("../lib/postgres");
run(async () => {
  const { pg, c, drain, judge } =
    await setUp(`CREATE TABLE totals (id int PRIMARY KEY, n int); INSERT INTO totals VALUES (1, 2);
    CREATE TABLE trips (id int PRIMARY KEY, km int) PARTITION BY RANGE (id);
    CREATE TABLE early PARTITION OF trips FOR VALUES FROM (0) TO (10); INSERT INTO trips VALUES (1, 1), (2, 1)`);
  const same = (f) =>
    judge(
      f,
      "SELECT id, km FROM trips ORDER BY 1",
      "MATCH (t:trips) RETURN t.id, t.km ORDER BY t.id",
    );
  const unless = (sql) => (CONTROL ? "SELECT" : sql);
  const anew = () => follow(pg.url, ["--recopy"]).ready();
  let wrong = 0;
  log("unlogged and logged again");
  await (await anew()).stop();
  await pg.sql(
    unless("ALTER TABLE early SET UNLOGGED"),
    "UPDATE trips SET km = 2",
    unless("ALTER TABLE early SET LOGGED"),
  );
  let f = await follow(pg.url).settled();
  if (!(await same(f))) wrong++;
  await f.stop();

  log("attached and detached");
  await (await anew()).stop();
  // Each transaction keeps the stored total equal to the count. The first is large, so it has a revision of its own.
  const count = "UPDATE totals SET n = (SELECT count(*) FROM trips)";
  const revision = async () => (await c.ask({ op: "query", members })).revision;
  const members = {
    total: { query: "MATCH (t:totals) RETURN t.n" },
    trips: { query: "MATCH (t:trips) RETURN count(*)" },
  };
  const from = await revision();
  await pg.sql(
    "CREATE TABLE late (LIKE trips); INSERT INTO late VALUES (11, 1), (12, 1)",
    `${unless("ALTER TABLE trips ATTACH PARTITION late FOR VALUES FROM (10) TO (20)")}; ${count}; INSERT INTO mark SELECT i, 0 FROM generate_series(2, 9000) i`,
    `${unless("ALTER TABLE trips DETACH PARTITION late")}; ${count}; DELETE FROM mark WHERE id > 1`,
  );
  f = await follow(pg.url).settled();
  await sleep(3000);
  await drain(f);
  const states = [];
  for (let at = from, to = await revision(); at <= to; at++)
    states.push(
      Object.values((await c.ask({ op: "query", members, at })).members).map((m) => m.rows[0][0]),
    );
  log("  [total, count] at each revision:", states, `\n  the follower is ${f.state()}`);
  if (states.some(([total, rows]) => total !== rows)) wrong++;
  await f.stop();

  log("made unlogged, loaded and set logged, with the follower running");
  f = await anew();
  await sleep(1000);
  await pg.sql(
    `CREATE ${CONTROL ? "" : "UNLOGGED"} TABLE bulk PARTITION OF trips FOR VALUES FROM (20) TO (30); INSERT INTO trips VALUES (21, 5), (22, 5); ALTER TABLE bulk SET LOGGED`,
  );
  if (!(await same(f))) wrong++;
  log(`cases with a wrong graph and a running follower: ${wrong} of 3`);
  return !wrong;
});
