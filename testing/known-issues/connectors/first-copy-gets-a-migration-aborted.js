// During the first copy, a migration rebuilds the index of one table's long values and then alters another, for which it waits behind the follower.
// The follower comes to the first table just under a second later, here because a proxy holds its query back, and waits 100 ms for the
// index. The migration's check for a deadlock falls in that time, and PostgreSQL aborts it.
// Good: the migration succeeds. CONTROL=1 lets the query through after half a second.
// Depends on timing.
const { CONTROL, follow, log, nodeAndPostgres, proxy, run, sleep } = require("../lib");

run(async () => {
  const { pg } =
    await nodeAndPostgres(`CREATE TABLE bikes (id int PRIMARY KEY); CREATE TABLE stations (id int PRIMARY KEY, notes text); INSERT INTO bikes VALUES (1);
    INSERT INTO stations SELECT 1, string_agg(md5(i::text), '') FROM generate_series(1, 300) i`);
  const [[toast]] = await pg.sql(
    "SELECT reltoastrelid::regclass::text FROM pg_class WHERE relname = 'stations'",
  );
  const session = await pg.session();
  let migration;
  const migrate = async () => {
    await session.query(`BEGIN; REINDEX TABLE ${toast}`);
    migration = session.query("ALTER TABLE bikes ADD COLUMN colour text; COMMIT").then(
      () => "succeeded",
      (e) => session.query("ROLLBACK").then(() => `failed: ${e.message}`),
    );
    await sleep(CONTROL ? 500 : 945);
  };
  const front = proxy(pg.port);
  front.beforeSending = async (bytes) => {
    if (!migration && /SELECT "[^\0]* FROM [^\0]*stations/.test(bytes.toString("latin1")))
      await migrate();
  };
  const f = await follow(pg.url.replace(pg.port, front.port)).settled(20000);
  if (!migration) throw Error(`the copy was not seen: ${f.out}`);
  log(`the migration ${await migration}, and the follower is ${f.state()}`);
  return (await migration) === "succeeded";
});
