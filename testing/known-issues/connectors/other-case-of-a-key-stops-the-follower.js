// A row refers to the citext key 'Ann@x.org' as 'ann@x.org', which PostgreSQL accepts. The follower says that a foreign key doesn't hold, and stops.
// Right: it goes on, and the row has its edge. CONTROL=1 spells the key alike.
const { CONTROL, follow, log, nodeAndPostgres, run } = require("../lib");

run(async () => {
  const { pg, c, drain } =
    await nodeAndPostgres(`CREATE EXTENSION citext; CREATE TABLE users (email citext PRIMARY KEY);
    INSERT INTO users VALUES ('Ann@x.org'); CREATE TABLE orders (id int PRIMARY KEY, buyer citext REFERENCES users)`);
  const follower = await follow(pg.url).ready(120000);
  await pg.sql(`INSERT INTO orders VALUES (1, '${CONTROL ? "Ann" : "ann"}@x.org')`);
  await drain(follower, 60000);
  const [[edges]] = await c.read("MATCH (:orders)-[e]->(:users) RETURN count(e)");
  log(`the order has ${edges} edges, and the follower is ${follower.state()}`);
  return follower.up && edges === 1;
});
