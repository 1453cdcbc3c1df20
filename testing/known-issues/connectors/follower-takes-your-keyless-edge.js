// A user links a bike to the station where it is due, with a foreign key's type and no key. The bike gets there, and leaves again.
// The follower removes the user's edge. Right: the edge stays, or its commit is refused, or the follower stops. CONTROL=1 gives the edge a key.
const { CONTROL, follow, log, nodeAndPostgres, run } = require("../lib");

run(async () => {
  const { pg, c, drain } =
    await nodeAndPostgres(`CREATE TABLE stations (id int PRIMARY KEY); INSERT INTO stations VALUES (1), (2);
    CREATE TABLE bikes (id int PRIMARY KEY, station_id int REFERENCES stations); INSERT INTO bikes VALUES (101, 1)`);
  const follower = await follow(pg.url).ready(120000);
  const link = [["bikes", 101], "STATION", ["stations", 2], CONTROL ? "planned" : ""];
  const made = await c.commit([{ link, set: { due: "Friday" } }]);
  for (const station of [2, 1]) {
    await pg.sql(`UPDATE bikes SET station_id = ${station}`);
    await drain(follower);
  }
  const [[left]] = await c.read("MATCH (:bikes)-[e:STATION]->() RETURN count(e.due)");
  log(`${left} of the user's edges is left, and the follower is ${follower.state()}`);
  return !!made.code || !follower.up || left === 1;
});
