// A table has 1,023 narrow rows and then 1,000 of 300 kB. The follower, with 256 MiB of heap and --in-steps, fetches all the wide
// ones at once, and runs out of heap.
// Good: the copy completes. CONTROL=1 puts the same wide rows first.
// Depends on timing.
const { CONTROL, follow, log, nodeAndPostgres, run } = require("../lib");

run(async () => {
  const narrow = "INSERT INTO docs SELECT i, 'x' FROM generate_series(1, 1023) i;";
  const wide = "INSERT INTO docs SELECT i, repeat('x', 300000) FROM generate_series(2001, 3000) i;";
  const { pg, c } = await nodeAndPostgres(
    `CREATE TABLE docs (id int PRIMARY KEY, body text);${CONTROL ? wide + narrow : narrow + wide}`,
    { node: { java: "-Xmx2g -XX:ActiveProcessorCount=2" } },
  );
  process.env.ABREAST_JAVA_OPTS = "-Xmx256m";
  const f = await follow(pg.url, ["--in-steps"]).settled(60000);
  const [[rows]] = await c.read("MATCH (d:docs) RETURN count(d)");
  log(`the graph has ${rows} of 2023 rows, and the follower is ${f.state()}`);
  return rows === 2023;
});
