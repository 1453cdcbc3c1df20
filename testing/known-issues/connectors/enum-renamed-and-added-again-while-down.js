// While the follower is down, an enum value is added, used and renamed, and a value of the old name is added again. The follower never stops, and the graph has
// 'held' for good where PostgreSQL has 'blocked'. Good: it stops. CONTROL=1 leaves the rename out.
const { run, setUp, follow, CONTROL } = require("../lib/postgres");
run(async () => {
  const { pg, drain, judge } = await setUp(
    "CREATE TYPE state AS ENUM ('new'); CREATE TABLE loads (id int PRIMARY KEY, s state); INSERT INTO loads VALUES (1, 'new')",
  );
  const f = await follow(pg.url).ready();
  await drain(f);
  await f.stop();
  await pg.sql("ALTER TYPE state ADD VALUE 'held'", "UPDATE loads SET s = 'held'");
  if (!CONTROL)
    await pg.sql(
      "ALTER TYPE state RENAME VALUE 'held' TO 'blocked'",
      "ALTER TYPE state ADD VALUE 'held'",
    );
  return judge(
    await follow(pg.url).settled(),
    "SELECT s::text FROM loads",
    "MATCH (l:loads) RETURN l.s",
  );
});
