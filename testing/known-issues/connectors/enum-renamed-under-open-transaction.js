// While the follower is down, an enum value is added, a transaction uses it, and it is renamed and added again. That
// transaction commits only after the follower has started and compared the rows, so the graph keeps the old name.
// Good: the follower stops, or the graph has what PostgreSQL has. The control commits before the start.
const { run, setUp, follow, log, CONTROL } = require("../lib/postgres");
run(async () => {
  const { pg, c, drain } = await setUp(`CREATE TYPE state AS ENUM ('new');
    CREATE TABLE jobs (id int PRIMARY KEY, state state); INSERT INTO jobs VALUES (1, 'new')`);
  await (await follow(pg.url).ready()).stop();
  await pg.sql("ALTER TYPE state ADD VALUE 'done'");
  const open = await pg.session();
  await open.query("BEGIN; UPDATE jobs SET state = 'done'");
  await pg.sql(
    "ALTER TYPE state RENAME VALUE 'done' TO 'shipped'; ALTER TYPE state ADD VALUE 'done'",
  );
  if (CONTROL) await open.query("COMMIT");
  const f = await follow(pg.url).settled();
  await open.query("COMMIT");
  await open.end();
  await drain(f);
  const wanted = await pg.sql("SELECT state FROM jobs");
  const found = await c.read("MATCH (j:jobs) RETURN j.state");
  log("PostgreSQL:", wanted, "\nthe graph: ", found, "\nthe follower is", f.state());
  return !f.up || JSON.stringify(wanted) === JSON.stringify(found);
});
