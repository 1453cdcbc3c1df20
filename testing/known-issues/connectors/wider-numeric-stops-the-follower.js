// A column goes from numeric(10,2) to numeric(12,4) while the follower has one update in its backlog. It compares 7.25 with 7.2500 as text,
// and stops. Right: it goes on. CONTROL=1 lets it apply the update first.
const { CONTROL, follow, log, nodeAndPostgres, run } = require("../lib");

run(async () => {
  const { pg, drain } = await nodeAndPostgres(
    "CREATE TABLE trips (id int PRIMARY KEY, fare numeric(10,2)); INSERT INTO trips VALUES (1, 4.55), (2, 3)",
  );
  const first = await follow(pg.url).ready(120000);
  if (!CONTROL) await first.stop("SIGTERM");
  await pg.sql("UPDATE trips SET fare = 7.25 WHERE id = 1");
  if (CONTROL) await drain(first);
  await first.stop("SIGTERM");
  await pg.sql("ALTER TABLE trips ALTER fare TYPE numeric(12,4)");
  const follower = await follow(pg.url).settled(120000);
  await drain(follower, 60000);
  log(`the follower is ${follower.state()}`);
  return follower.up;
});
