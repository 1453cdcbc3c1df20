// One transaction truncates a large table and loads it again, on a server with wal_sender_timeout = 5s (some operators
// ship that). At the TRUNCATE the follower lists the label in the graph. Its reader fills up and blocks meanwhile, so nobody
// answers PostgreSQL, which ends the stream. The follower reconnects, meets the same transaction, and so on without end.
// Good: the transaction applies, with at most one reconnect. The control has no timeout.
// Not in CI: it takes minutes.
const { run, setUp, follow, log, now, E, CONTROL } = require("../lib/postgres");
run(async () => {
  const load = (n) => `INSERT INTO t SELECT gen_random_uuid() FROM generate_series(1, ${n})`;
  const { pg, c, drain } = await setUp(
    `CREATE TABLE t (id uuid PRIMARY KEY); ${load(E("ROWS", 1500000))}`,
    {
      settings: { wal_sender_timeout: CONTROL ? 0 : E("TIMEOUT", "5s") },
      node: { java: "-Xmx2g -XX:ActiveProcessorCount=4" },
    },
  );
  const f = await follow(pg.url).ready(120000);
  await pg.sql(`TRUNCATE t; ${load(300000)}`);
  const t0 = now();
  await drain(f, 90000).catch(() => {});
  const rows = (await c.read("MATCH (t:t) RETURN count(*)"))[0][0];
  const again = f.out.split("Following from").length - 2;
  log(
    `the follower is ${f.state()}; PostgreSQL ended its sender: ${/replication timeout/.test(pg.log())}`,
  );
  log(
    `after ${Math.round((now() - t0) / 1000)} s the graph has ${rows} rows of 300000; reconnects: ${again}`,
  );
  return rows === 300000 && again <= 1;
});
