// During a copy, someone builds an index CONCURRENTLY on a table that isn't followed. That waits for the copy's snapshot, as it always does.
// Then locks of some 60 ms on the copied table's large values come. The copy "holds up another session", so it gives up at the first that it meets.
// Good: the copy doesn't start again. CONTROL=1 builds no index. RELEASE=0.9.1 runs that follower.
// Not in CI: it copies a large table, and its locks depend on timing.
const {
  CONTROL,
  follow,
  jvm,
  log,
  nodeAndPostgres,
  release,
  run,
  sleep,
  until,
} = require("../lib");

run(async () => {
  const launcher = process.env.RELEASE && release(process.env.RELEASE);
  const { pg } = await nodeAndPostgres(
    `CREATE TABLE docs (id int PRIMARY KEY, body text); ALTER TABLE docs ALTER body SET STORAGE EXTERNAL;
    INSERT INTO docs SELECT g, CASE WHEN g % 100 = 0 THEN repeat('x', 3000) END FROM generate_series(1, 2000000) g;
    CREATE SCHEMA other; CREATE UNLOGGED TABLE other.scratch (n int)`,
    { node: { java: jvm("2g") } },
  );
  const [[toast]] = await pg.sql(
    "SELECT reltoastrelid::regclass::text FROM pg_class WHERE relname = 'docs'",
  );
  const f = follow(pg.url, [], launcher);
  await until(
    async () =>
      (
        await pg.sql(
          "SELECT 1 FROM pg_stat_activity WHERE application_name = 'abreast follow' AND query ~ 'SELECT .*body.* FROM .*docs'",
        )
      ).length,
    8000,
  );
  log("the copy has begun:", f.last());
  if (!CONTROL) pg.sql("CREATE INDEX CONCURRENTLY ON other.scratch (n)").catch(() => {});
  for (let i = 0; i < 10 && !/Waiting, since Post|Copied/.test(f.out); i++) {
    await pg.sql(`REINDEX TABLE ${toast}; SELECT pg_sleep(0.04)`);
    await sleep(400);
  }
  await f.settled(60000);
  const met =
    require("node:fs").readFileSync(`${pg.top}/log`, "utf8").split("STATEMENT:  COPY").length - 1;
  log(`${met} failed reads\n${f.out.slice(-700)}`);
  return /Copied/.test(f.out) && !/lock timeout/.test(f.out);
});
