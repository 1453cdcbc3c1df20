// A table's large values are locked for some 15 ms every 300 ms (here by rebuilding their index; a vacuum's truncation takes the same kind of lock).
// Each lock sends the copy back to the table's first row. Once passing over the given rows takes that long, it gets no further, and says nothing.
// Good: the copy ends. CONTROL=1 takes no locks. RELEASE=0.9.1 runs that follower.
// Not in CI: it copies millions of rows, and waits for a minute.
const fs = require("node:fs");
const {
  CONTROL,
  follow,
  log,
  nodeAndPostgres,
  release,
  run,
  setting,
  sleep,
  jvm,
} = require("../lib");

run(async () => {
  const launcher = process.env.RELEASE && release(process.env.RELEASE);
  const { pg } = await nodeAndPostgres(
    `CREATE TABLE docs (id int PRIMARY KEY, body text); ALTER TABLE docs ALTER body SET STORAGE EXTERNAL;
    INSERT INTO docs SELECT g, CASE WHEN g % 500 = 0 THEN repeat('x', 3000) END FROM generate_series(1, ${setting("ROWS", 2500000)}) g`,
    { node: { java: jvm("2g") } },
  );
  const [[toast]] = await pg.sql(
    "SELECT reltoastrelid::regclass::text FROM pg_class WHERE relname = 'docs'",
  );
  const session = await pg.session();
  const start = Date.now();
  const f = follow(pg.url, [], launcher);
  let locks = 0,
    held = 0;
  while (f.up && !/Copied/.test(f.out) && Date.now() - start < setting("MS", 60000)) {
    const t = Date.now();
    if (!CONTROL) {
      await session.query(`REINDEX TABLE ${toast}`);
      locks++;
      held += Date.now() - t;
    }
    await sleep(setting("EVERY", 300));
  }
  const reads = fs.readFileSync(`${pg.top}/log`, "utf8").split("STATEMENT:  COPY").length - 1;
  log(
    `${Date.now() - start} ms, ${locks} locks of ${Math.round(held / locks)} ms, ${reads} failed reads\n${f.out.slice(-900)}`,
  );
  return /Copied/.test(f.out);
});
