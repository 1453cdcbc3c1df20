// PostgreSQL 17 and later (POSTGRES_18_BIN names its programs). The server has a transaction_timeout, as is advised beside the other timeouts, which the follower turns off.
// A first copy that takes longer is ended each time, so the database can't be followed. Good: it is copied. CONTROL=1 sets statement_timeout in its place.
// Depends on timing.
if (process.env.POSTGRES_18_BIN) process.env.PG_BIN = process.env.POSTGRES_18_BIN;
const { run, setUp, follow, log, CONTROL } = require("../lib/postgres");
run(async () => {
  const { pg } = await setUp(
    "CREATE TABLE t (id int PRIMARY KEY, s text); INSERT INTO t SELECT g, 'row ' || g FROM generate_series(1, 500000) g",
  );
  await pg.sql(`ALTER ROLE postgres SET ${CONTROL ? "statement" : "transaction"}_timeout = '1s'`);
  const f = await follow(pg.url).settled(60000);
  log(`the follower is ${f.state()}`, f.out.slice(-500));
  return f.up && /The graph is ready/.test(f.out);
});
