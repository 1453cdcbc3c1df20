// The user keeps an edge of their own between two copied vertices, with the type that a join table's edges have (a planned route beside
// the real ones). PostgreSQL then deletes the depot, with every foreign key intact. The follower can't tell the user's edge from a row that
// still refers to the depot, and stops until that edge is removed. VAN=1 has the edge come from the user's own vertex, which is followed.
// Good: the follower deletes the depot and goes on. CONTROL=1 gives the own edge another type.
const { run, setUp, follow, log, E, CONTROL } = require("../lib/postgres");
run(async () => {
  const { pg, c, drain } =
    await setUp(`CREATE TABLE depots (id int PRIMARY KEY); INSERT INTO depots VALUES (1), (2);
    CREATE TABLE trucks (id int PRIMARY KEY, depot_id int REFERENCES depots); INSERT INTO trucks VALUES (7, 1);
    CREATE TABLE serves (t int REFERENCES trucks, d int REFERENCES depots, PRIMARY KEY (t, d)); INSERT INTO serves VALUES (7, 1)`);
  const f = await follow(pg.url).ready();
  const own = E("VAN", 0)
    ? [["Van", 1], CONTROL ? "OWN" : "DEPOT", ["depots", 2]]
    : [["trucks", 7], CONTROL ? "OWN" : "SERVES", ["depots", 2]];
  await c.must([
    ...(E("VAN", 0) ? [{ put: ["Van", 1], add_labels: ["trucks"] }] : []),
    { link: own, set: { planned: true } },
  ]);
  await pg.sql("DELETE FROM depots WHERE id = 2");
  await drain(f);
  log("the follower is", f.state());
  if (f.up) return true;
  await c.must([{ unlink: own }]);
  log("with the own edge removed, a new start is", (await follow(pg.url).settled()).state());
  return false;
});
