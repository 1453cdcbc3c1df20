// PostgreSQL's text for a bytea of 9 MB is more than a vertex can hold. The follower stops and names the column. The graph
// stays right, but it takes --recopy, which leaves the whole column out.
// Good: it goes on. The control writes 1 MB.
const { run, setUp, follow, log, CONTROL } = require("../lib/postgres");
run(async () => {
  const { pg, drain } = await setUp("CREATE TABLE files (id int PRIMARY KEY, body bytea)");
  const f = await follow(pg.url).ready();
  await pg.sql(`INSERT INTO files VALUES (1, repeat('x', ${CONTROL ? 1e6 : 9e6})::bytea)`);
  await drain(f);
  log(`the follower is ${f.state()}`);
  return f.up;
});
