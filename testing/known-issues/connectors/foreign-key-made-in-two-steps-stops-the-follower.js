// A foreign key is made anew as NOT VALID, and is validated later. If a transaction commits in between, the follower stops.
// Right: it goes on, or waits. CONTROL=1 makes the key in one step.
const { CONTROL, follow, log, nodeAndPostgres, run, within } = require("../lib");

run(async () => {
  const { pg, drain } =
    await nodeAndPostgres(`CREATE TABLE stations (id int PRIMARY KEY); INSERT INTO stations VALUES (1), (2);
    CREATE TABLE bikes (id int PRIMARY KEY, station_id int CONSTRAINT at_station REFERENCES stations); INSERT INTO bikes VALUES (101, 1)`);
  const follower = await follow(pg.url).ready(120000);
  await pg.sql(
    `ALTER TABLE bikes DROP CONSTRAINT at_station,
      ADD CONSTRAINT at_station FOREIGN KEY (station_id) REFERENCES stations ON DELETE SET NULL ${CONTROL ? "" : "NOT VALID"}`,
    "UPDATE bikes SET station_id = 2",
  );
  await within(15, follower.gone);
  await pg.sql("ALTER TABLE bikes VALIDATE CONSTRAINT at_station");
  await drain(follower, 60000);
  log(`the follower is ${follower.state()}`);
  return follower.up;
});
