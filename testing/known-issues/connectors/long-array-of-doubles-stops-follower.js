// One float8[] has two million short numbers. As JSON it takes 8 MB, so the follower does not cut it, but stored it takes over 16 MiB, so no vertex holds it.
// The follower stops, and so does a new copy. An array of five million is cut, and passes.
// Good: it goes on, with the value kept or cut. The control has one million numbers.
const { run, setUp, follow, log, E, CONTROL } = require("../lib/postgres");
run(async () => {
  const { pg, drain } = await setUp("CREATE TABLE trace (id int PRIMARY KEY, samples float8[])");
  const f = await follow(pg.url).ready();
  const length = E("LENGTH", CONTROL ? 1e6 : 2e6);
  await pg.sql(`INSERT INTO trace VALUES (1, array_fill(0.5::float8, ARRAY[${length}]))`);
  await drain(f);
  log("the follower is", f.state());
  if (f.up) return true;
  log("a new copy is", (await follow(pg.url, ["--recopy"]).settled()).state());
  return false;
});
