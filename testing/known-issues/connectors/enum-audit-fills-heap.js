// Not in CI: it takes a minute.
// While the follower is down, an enum gets two values, and many small transactions insert rows. The audit keeps every
// key of the backlog in memory, so the follower dies at each start, and only --recopy or more heap gets past it.
// Good: it catches up in batches, as 0.4.0 does with the same heap. The control adds one value.
const { run, setUp, follow, log, E, CONTROL } = require("../lib/postgres");
run(async () => {
  const rows = E("ROWS", 2000000);
  const { pg, c, drain } = await setUp(
    "CREATE TYPE state AS ENUM ('new'); CREATE TABLE jobs (id int PRIMARY KEY, state state)",
    { node: { java: "-Xmx2g -XX:ActiveProcessorCount=4" } },
  );
  process.env.ABREAST_JAVA_OPTS = `-Xmx${E("HEAP", 128)}m`;
  await (await follow(pg.url).ready()).stop();
  await pg.sql("ALTER TYPE state ADD VALUE 'held'");
  if (!CONTROL) await pg.sql("ALTER TYPE state ADD VALUE 'lost'");
  await pg.sql(
    ...Array.from(
      { length: rows / 1000 },
      (_, i) => `INSERT INTO jobs SELECT ${i * 1000} + i, 'new' FROM generate_series(1, 1000) i`,
    ),
  );
  for (let start = 1; start <= 2; start++) {
    const f = await follow(pg.url).settled(90000);
    await drain(f, 90000);
    const [[found]] = await c.read("MATCH (j:jobs) RETURN count(*)");
    log(`start ${start}: the graph has ${found} of ${rows} rows; the follower is`, f.state());
    if (f.up) return found === rows;
    if (!/memory|heap/i.test(f.out)) throw Error(f.out);
  }
  return false;
});
