// The first copy reads rows in a snapshot, but PostgreSQL resolves partitions and enum labels by its present catalog, and
// the copy's locks keep out neither ATTACH PARTITION nor RENAME VALUE. Such a migration, committed while the copy runs, is
// half in it. The follower commits that copy, and only then checks and stops: the graph stays in a state that never was.
// Good: the graph shows the state before the migration, the one after it, or nothing.
// Depends on timing.
const { run, setUp, follow, proxy, log, sleep, PORT, CONTROL } = require("../lib/postgres");
run(async () => {
  const { pg, c } = await setUp(`CREATE TYPE mood AS ENUM ('calm');
    CREATE TABLE a (id int PRIMARY KEY, mood mood, trips int); INSERT INTO a VALUES (1, 'calm', 1);
    CREATE TABLE trips (id int PRIMARY KEY, mood mood) PARTITION BY RANGE (id);
    CREATE TABLE early PARTITION OF trips FOR VALUES FROM (0) TO (10); INSERT INTO trips VALUES (1, 'calm');
    CREATE TABLE late (LIKE trips); INSERT INTO late VALUES (11, 'calm'), (12, 'calm')`);
  const migration = CONTROL
    ? "INSERT INTO trips VALUES (2, 'calm'), (3, 'calm'); UPDATE a SET trips = 3"
    : "ALTER TABLE trips ATTACH PARTITION late FOR VALUES FROM (10) TO (20); UPDATE a SET trips = 3; ALTER TYPE mood RENAME VALUE 'calm' TO 'mild'";
  // The proxy stands for a large table, during whose copy the migration commits.
  let done = false;
  const link = await proxy(PORT + 21, pg.port, ({ client, server }) => {
    server.pipe(client);
    client.on("data", async (b) => {
      if (!done && b.includes("FROM ONLY public.mark")) {
        done = true;
        await Promise.race([pg.sql(migration), sleep(5000)]);
      }
      server.write(b);
    });
    return true;
  });
  const f = await follow(link.url).settled();
  await sleep(2000);
  const ours = await c.read(
    "MATCH (a:a), (t:trips) RETURN a.trips, count(t), a.mood, collect(DISTINCT t.mood)",
  );
  log(`the follower is ${f.state()}`);
  log(
    "[stored count, rows, mood in a, moods in trips] was [1,1,calm,[calm]] and is [3,3,mild,[mild]]; in the graph:",
    ours,
  );
  return ours.every(([n, rows, mood, moods]) => n === rows && moods.join() === mood);
});
