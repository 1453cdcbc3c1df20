// A table has a million text keys with a long common start. It is copied, but --recopy, the cure for every stop, exits
// with too_expensive as it lists the old vertices. PREFIX sets the start's length, and ROWS the number of rows.
// Good: the new copy is made. The control has no common start.
// Not in CI: it takes minutes, and 6 GiB of heap.
const { run, setUp, follow, log, E, CONTROL } = require("../lib/postgres");
run(async () => {
  const id = `repeat('p', ${CONTROL ? 0 : E("PREFIX", 200)}) || md5(g::text)`;
  const { pg } = await setUp(
    `CREATE TABLE pages (id text PRIMARY KEY);
     INSERT INTO pages SELECT ${id} FROM generate_series(1, ${E("ROWS", 1000000)}) g`,
    { node: { java: "-Xmx6g -XX:ActiveProcessorCount=4" } },
  );
  await (await follow(pg.url, ["--in-steps"]).ready(300000)).stop();
  const f = await follow(pg.url, ["--recopy", "--in-steps"]).settled(300000);
  log("the follower is", f.state());
  return f.up;
});
