// Under 0.3.0, two followers of two databases share a label, and their rows have different keys. One ends and its vertex is deleted.
// The other is upgraded, and goes on with the first one's rows, which it can't tell from the user's own vertices.
// Good: it stops, or the graph has only its rows. The control leaves the second database's table empty.
// Not in CI: it needs release 0.3.0, whose launcher goes in OLD.
const { run, setUp, follow, log, CONTROL } = require("../lib/postgres");
run(async () => {
  const old = process.env.OLD;
  if (!old) throw Error("set OLD to the launcher of release 0.3.0");
  const users = "CREATE TABLE users (id int PRIMARY KEY)";
  const { pg, c, drain } = await setUp(users);
  await pg.sql("CREATE DATABASE other");
  const other = await pg.session("other");
  await other.query(users);
  await (await follow(pg.url, [], old).ready()).stop();
  const second = await follow(pg.url.replace(/postgres$/, "other"), ["--name=other"], old).ready();
  if (!CONTROL) await other.query("INSERT INTO users VALUES (2)");
  await other.end();
  await pg.sql("INSERT INTO users VALUES (1)");
  const first = await follow(pg.url, [], old).ready();
  await drain(first);
  await Promise.all([first.stop(), second.stop()]);
  await c.must([{ delete: ["AbreastFollower", "other"] }]);
  const f = await follow(pg.url).settled();
  await drain(f);
  const found = await c.read("MATCH (u:users) RETURN u.id ORDER BY u.id");
  log("PostgreSQL has [[1]], and the graph", found, "\nthe follower is", f.state());
  return !f.up || found.length === 1;
});
