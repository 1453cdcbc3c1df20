// A staging server is a copy of the real server's folder, so it has the slot. A column is dropped there, and a follower is started
// against it by mistake. It writes its stop into the bookmark, unguarded, while the real follower runs. At its next start the real
// follower refuses to go on until --recopy, though nothing changed in its database.
// Good: the real follower goes on. CONTROL=1 starts no follower against the copy.
// Depends on timing.
const { CONTROL, follow, log, nodeAndPostgres, PORT, postgres, run } = require("../lib");

run(async () => {
  const { pg, drain } = await nodeAndPostgres(
    "CREATE TABLE bikes (id int PRIMARY KEY, battery int); INSERT INTO bikes VALUES (1, 90)",
  );
  let f = await follow(pg.url).ready();
  await drain(f);
  await f.stop();
  await pg.stop();
  const clone = await postgres({}, PORT + 21, pg);
  await clone.ctl("-w", "promote");
  await pg.start();
  await clone.sql("ALTER TABLE bikes DROP COLUMN battery");
  f = await follow(pg.url).ready();
  await drain(f);
  if (!CONTROL) {
    const stray = await follow(clone.url).settled(20000);
    log(`  the stray follower is ${stray.state()}`);
    await stray.stop();
  }
  await drain(f);
  await f.stop();
  f = await follow(pg.url).settled();
  await drain(f);
  log(`after a restart the real follower is ${f.state()}`);
  return f.up;
});
