// A clone of a database has the follower's slot and the graph's last transaction, and a column is dropped in it. A follower that is started against
// the clone keeps that stop in the graph, so the follower of the real database no longer starts.
// Good: the real one goes on. CONTROL=1 drops the slot in the clone.
// Its scene depends on timing.
const fs = require("node:fs");
const cp = require("node:child_process");
const { CONTROL, follow, log, nodeAndPostgres, run } = require("../lib");

run(async () => {
  const { pg, drain } = await nodeAndPostgres("CREATE TABLE bikes (id int PRIMARY KEY, km int)");
  const first = await follow(pg.url).ready();
  await drain(first);
  await first.stop();
  // The clone is served in the real one's place for a while.
  await pg.ctl("-w", "stop");
  cp.execFileSync("cp", ["-a", pg.dir, `${pg.top}/real`]);
  await pg.start();
  await pg.sql("ALTER TABLE bikes DROP km");
  if (CONTROL) await pg.sql("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots");
  const stray = await follow(pg.url).settled();
  if (stray.up) throw Error(`the follower of the clone has not stopped: ${stray.out}`);
  await pg.ctl("-w", "stop");
  fs.rmSync(pg.dir, { recursive: true });
  fs.renameSync(`${pg.top}/real`, pg.dir);
  await pg.start();
  const real = await follow(pg.url).settled();
  log("the real follower is", real.state());
  return real.up;
});
