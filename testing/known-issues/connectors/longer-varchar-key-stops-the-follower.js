// A primary key goes from varchar(10) to varchar(40). PostgreSQL rewrites no row, but the follower stops, and asks for --recopy.
// Right: it goes on. CONTROL=1 makes the key text.
const { CONTROL, follow, log, nodeAndPostgres, run } = require("../lib");

run(async () => {
  const { pg, drain } = await nodeAndPostgres(
    "CREATE TABLE parts (sku varchar(10) PRIMARY KEY); INSERT INTO parts VALUES ('A-1')",
  );
  const follower = await follow(pg.url).ready(120000);
  await drain(follower);
  await pg.sql(
    `ALTER TABLE parts ALTER sku TYPE ${CONTROL ? "text" : "varchar(40)"}`,
    "INSERT INTO parts VALUES ('B-2027-000001')",
  );
  await drain(follower, 60000);
  log(`the follower is ${follower.state()}`);
  return follower.up;
});
