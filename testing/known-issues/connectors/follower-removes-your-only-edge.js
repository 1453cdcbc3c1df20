// A bike's foreign key to its station is NULL, and the mapping stores that column only as an edge. Release 0.9.1 makes the copy, and doesn't mark
// that row. A client gives the bike an edge of that type, with no key, and after the follower's upgrade an update of the bike's battery removes it.
// Good: the client's edge stays, or the follower stops. CONTROL=1 stores the column too.
// Not in CI: it needs release 0.9.1.
const { CONTROL, follow, log, nodeAndPostgres, release, run, writeFile } = require("../lib");

run(async () => {
  const { pg, c, drain } = await nodeAndPostgres(`CREATE TABLE stations (id int PRIMARY KEY);
    CREATE TABLE bikes (id int PRIMARY KEY, battery int, station_id int REFERENCES stations);
    INSERT INTO stations VALUES (1); INSERT INTO bikes VALUES (1, 90, NULL)`);
  const properties = { battery: "battery", ...(CONTROL && { station_id: "station_id" }) };
  const tables = {
    "public.mark": { label: "mark", properties: { n: "n" } },
    "public.stations": { label: "Station", properties: {} },
    "public.bikes": { label: "Bike", properties, edges: { station_id: "AT" } },
  };
  const options = ["--mapping", writeFile("mapping.json", { tables })];
  await (await follow(pg.url, options, release("0.9.1")).ready()).stop();
  const follower = await follow(pg.url, options).ready();
  await c.must([{ link: [["Bike", 1], "AT", ["Station", 1]] }]);
  await pg.sql("UPDATE bikes SET battery = 5");
  await drain(follower);
  const [[edges]] = await c.read("MATCH (:Bike)-[e:AT]->() RETURN count(e)");
  log(`the bike has ${edges} edges, and the follower is ${follower.state()}`);
  return edges === 1 || !follower.up;
});
