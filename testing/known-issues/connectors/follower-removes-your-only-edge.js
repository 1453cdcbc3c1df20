// A bike's foreign key to its station is NULL, and the mapping stores that column only as an edge. A client gives the bike an edge of that type,
// with no key. The follower can't tell it from one of its own, so an update of the bike's battery removes it.
// Good: the client's edge stays, or the follower stops. CONTROL=1 stores the column too.
// Its scene depends on timing.
const { CONTROL, follow, log, nodeAndPostgres, run, writeFile } = require("../lib");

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
  const follower = await follow(pg.url, [
    "--mapping",
    writeFile("mapping.json", { tables }),
  ]).ready();
  await c.must([{ link: [["Bike", 1], "AT", ["Station", 1]] }]);
  await pg.sql("UPDATE bikes SET battery = 5");
  await drain(follower);
  const [[edges]] = await c.read("MATCH (:Bike)-[e:AT]->() RETURN count(e)");
  log(`the bike has ${edges} edges, and the follower is ${follower.state()}`);
  return edges === 1 || !follower.up;
});
