// A job deletes 300 documents of 1 MB, each in a transaction of its own, while the follower is down or behind. A delete
// weighs 200 bytes in a batch, so all go in one commit, which passes the limit of 256 MiB of removed properties. The
// follower stops with "a transaction does not fit one revision", though each would, and stops again at each start.
// Good: it applies them. In the control it keeps up with the same deletes.
// Depends on timing.
const { run, setUp, follow, log, CONTROL } = require("../lib/postgres");
run(async () => {
  const { pg, c, drain } = await setUp(`CREATE TABLE docs (id int PRIMARY KEY, body text)`, {
    node: { args: ["--graph-mib", "2048"] },
  });
  let f = await follow(pg.url).ready();
  for (let i = 0; i < 300; i += 10) {
    await pg.sql(
      `INSERT INTO docs SELECT i, repeat(md5(i::text), 32768) FROM generate_series(${i}, ${i + 9}) i`,
    );
    await drain(f);
  }
  if (!CONTROL) await f.stop("SIGTERM");
  for (let i = 0; i < 300; i++) {
    await pg.sql(`DELETE FROM docs WHERE id = ${i}`);
    if (CONTROL && i % 50 === 0) await drain(f);
  }
  for (let start = 1; start <= 3 && !f.up; start++) {
    f = await follow(pg.url).settled();
    await drain(f);
    log(`start ${start}: the follower is ${f.state()}`);
  }
  await drain(f);
  const left = (await c.read("MATCH (d:docs) RETURN count(*)"))[0][0];
  log(`deleted rows that are still in the graph: ${left}`);
  return !left;
});
