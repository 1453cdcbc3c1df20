// 'infinity' becomes 9999-12-31 (23:59:59), with no warning. So values that PostgreSQL tells apart are equal in the graph,
// and 9999-12-31 23:59:59.999999, which many programs use for "never", sorts after infinity. The manual names the years.
// Good: comparisons give PostgreSQL's answers, or such a value stays text with a warning, like others that don't fit.
const { run, setUp, follow, log, CONTROL } = require("../lib/postgres");
run(async () => {
  const far = CONTROL ? "9000-01-01" : "infinity";
  const { pg, c } = await setUp(`CREATE TABLE leases (id int PRIMARY KEY, day date, ends timestamp);
    INSERT INTO leases VALUES (1, '${far}', '${far}'), (2, '9999-12-31', '9999-12-31 23:59:59.999999')`);
  const f = await follow(pg.url).ready();
  const theirs = await pg.sql(
    "SELECT a.day = b.day, a.ends > b.ends FROM leases a, leases b WHERE a.id = 1 AND b.id = 2",
  );
  const ours = await c.read(
    "MATCH (a:leases {id: 1}), (b:leases {id: 2}) RETURN a.day = b.day, a.ends > b.ends",
  );
  const warned = /Warning/.test(f.out);
  log(
    "[same day, first ends later] in PostgreSQL:",
    theirs[0],
    "in the graph:",
    ours[0],
    `warned: ${warned}`,
  );
  return warned || JSON.stringify(theirs) === JSON.stringify(ours);
});
