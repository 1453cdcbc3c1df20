// A cidr column refers to an inet key. PostgreSQL prints the two differently, so the follower's copy stops, and so does --recopy.
// Right: the copy ends. CONTROL=1 gives both columns one type.
const { CONTROL, follow, log, nodeAndPostgres, run } = require("../lib");

run(async () => {
  const { pg } =
    await nodeAndPostgres(`CREATE TABLE hosts (address inet PRIMARY KEY); INSERT INTO hosts VALUES ('10.1.1.1');
    CREATE TABLE rules (id int PRIMARY KEY, target ${CONTROL ? "inet" : "cidr"} REFERENCES hosts); INSERT INTO rules VALUES (1, '10.1.1.1')`);
  const follower = await follow(pg.url).settled(120000);
  log(`the follower is ${follower.state()}`);
  return follower.up;
});
