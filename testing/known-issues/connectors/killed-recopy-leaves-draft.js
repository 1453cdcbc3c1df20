// A --recopy is interrupted while it waits to publish a table, and the follower is started again without it. The draft publication stays, with a table
// that is not followed. Once that table loses its key, PostgreSQL refuses the application's updates of it.
// Good: the draft goes, at the next start at the latest. The control has no --recopy.
// Depends on timing.
const { run, setUp, follow, log, until, CONTROL } = require("../lib/postgres");
run(async () => {
  const { pg } = await setUp("CREATE TABLE zones (id int PRIMARY KEY)");
  await (await follow(pg.url).ready()).stop();
  await pg.sql("CREATE TABLE bills (id int PRIMARY KEY); INSERT INTO bills VALUES (1)");
  if (!CONTROL) {
    const indexer = await pg.session();
    await indexer.query("BEGIN; CREATE INDEX ON zones (id)");
    const f = follow(pg.url, ["--recopy"]);
    const waiting = "SELECT 1 FROM pg_locks WHERE waitstart < now() - interval '0.3 s'";
    if (!(await until(async () => (await pg.sql(waiting)).length))) throw Error("it never waited");
    await f.stop("SIGINT");
    await indexer.query("COMMIT");
  }
  await follow(pg.url).ready();
  await pg.sql("ALTER TABLE bills DROP CONSTRAINT bills_pkey");
  const refusal = await pg.sql("UPDATE bills SET id = 2").then(
    () => "",
    (e) => e.message,
  );
  log("publications:", await pg.sql("SELECT pubname FROM pg_publication"), refusal);
  return !refusal;
});
