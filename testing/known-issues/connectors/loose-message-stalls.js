// Another program calls pg_logical_emit_message(false, ...), as change-capture tools do for a heartbeat. The follower
// takes that message for the middle of a transaction, until the next commit to a followed table. Meanwhile:
// 1. transactions that came just before it never reach the graph, though the follower says "The graph is ready";
// 2. the slot is never moved, so PostgreSQL keeps all its log;
// 3. `pg_ctl stop -m fast` hangs, since the sender waits for a confirmation that never comes.
// Good: none of these. The control sends the same message inside a transaction.
const { run, setUp, follow, log, until, sleep, CONTROL } = require("../lib/postgres");
run(async () => {
  const { pg, c, drain } = await setUp(
    "CREATE TABLE bikes (id int PRIMARY KEY, battery int); INSERT INTO bikes VALUES (1, 90); CREATE TABLE unfollowed (t text)",
  );
  const beat = `SELECT pg_logical_emit_message(${CONTROL}, 'heartbeat', 'x')`;
  const flush = "INSERT INTO unfollowed VALUES (1)";
  await (await follow(pg.url).ready()).stop("SIGTERM");
  await pg.sql("UPDATE bikes SET battery = 5", beat, flush);
  const f = await follow(pg.url).ready();
  const arrived = await until(
    async () => (await c.read("MATCH (b:bikes) RETURN b.battery"))[0][0] === 5,
    20000,
  );
  log(`a committed update is in the graph after 20 s: ${arrived}; the follower is ${f.state()}`);
  await drain(f);
  await sleep(1000);
  await pg.sql(
    beat,
    "INSERT INTO unfollowed SELECT repeat('x', 1000) FROM generate_series(1, 100000)",
  );
  const kept = async () =>
    Math.round(
      (
        await pg.sql("SELECT pg_current_wal_lsn() - confirmed_flush_lsn FROM pg_replication_slots")
      )[0][0] /
        2 ** 20,
    );
  await until(async () => (await kept()) <= 32, 45000, 500);
  const mib = await kept();
  const stopped = await pg.stop("fast", 30);
  log(
    `update arrived: ${arrived}; log that the slot holds: ${mib} MiB; PostgreSQL stopped within 30 s: ${stopped}`,
  );
  return arrived && mib <= 32 && stopped;
});
