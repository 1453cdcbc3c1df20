// "Once started, a follower waits out any failure of PostgreSQL." It exits on each of these, which pass by themselves:
// 1. PostgreSQL restarts as a standby and is promoted 5 s later, as Patroni restarts a primary. No transaction is lost.
// 2. lock_timeout is set for the database, and the follower reconnects while a partition is locked, as by VACUUM FULL.
// 3. An operator cancels long-running queries with pg_cancel_backend, which takes in the replication stream.
// Good: the follower is still running, and up to date, after each. The control has a plain restart and terminations.
// Depends on timing.
const { run, setUp, follow, log, sleep, sh, CONTROL } = require("../lib/postgres");
run(async () => {
  const { pg, drain } = await setUp(
    `CREATE TABLE trips (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE rest PARTITION OF trips DEFAULT`,
  );
  const signal = (how, where) =>
    pg.sql(
      `SELECT pg_${how}_backend(pid) FROM pg_stat_activity WHERE application_name = 'abreast follow' AND ${where}`,
    );
  const cases = {
    "restart as a standby": async () => {
      await pg.stop();
      if (!CONTROL) sh("touch", `${pg.dir}/standby.signal`);
      await pg.start();
      await sleep(5000);
      if (!CONTROL) await pg.ctl("-w", "promote");
    },
    lock_timeout: async () => {
      if (!CONTROL) await pg.sql("ALTER DATABASE postgres SET lock_timeout = '2s'");
      const s = await pg.session();
      await s.query("BEGIN; LOCK rest");
      await signal("terminate", "true");
      await sleep(6000);
      await s.end();
    },
    cancel: () => signal(CONTROL ? "terminate" : "cancel", "state = 'active'"),
  };
  let exits = 0;
  for (const [name, fault] of Object.entries(cases)) {
    const f = await follow(pg.url).ready();
    await fault();
    await sleep(2000);
    await drain(f);
    log(`${name}: the follower is ${f.state()}`);
    exits += !f.up;
    await f.stop();
  }
  log(`passing troubles that ended the follower: ${exits} of 3`);
  return !exits;
});
