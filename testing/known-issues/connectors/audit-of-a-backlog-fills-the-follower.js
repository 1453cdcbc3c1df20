// While the follower is down, a partitioned table gets and loses 1,200,000 rows in small transactions, and is then truncated. The
// follower, with 96 MiB of heap, holds every key of that backlog for its comparison, and dies at each start.
// Good: it catches up, or stops and names a cause and a way on. CONTROL=1 leaves out the TRUNCATE, and the same heap is enough.
// Depends on timing.
const { CONTROL, follow, log, nodeAndPostgres, run } = require("../lib");

run(async () => {
  const { pg, drain } =
    await nodeAndPostgres(`CREATE TABLE queue (id int PRIMARY KEY) PARTITION BY RANGE (id);
    CREATE TABLE queue_1 PARTITION OF queue FOR VALUES FROM (0) TO (10000000); INSERT INTO queue VALUES (0)`);
  process.env.ABREAST_JAVA_OPTS = "-Xmx96m";
  let f = await follow(pg.url).ready();
  await drain(f);
  await f.stop();
  await pg.sql(
    ...Array.from(
      { length: 240 },
      (_, i) =>
        `INSERT INTO queue SELECT generate_series(${i * 5000 + 1}, ${i * 5000 + 5000}); DELETE FROM queue WHERE id > ${i * 5000}`,
    ),
  );
  if (!CONTROL) await pg.sql("TRUNCATE queue");
  f = follow(pg.url);
  await drain(f, 80000);
  log(`the follower is ${f.state()}`);
  return f.up || !/OutOfMemory|out of memory|heap space/i.test(f.out);
});
