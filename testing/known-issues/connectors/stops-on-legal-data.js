// Legal schemas and plain writes on which the follower stops, though none is in the manual's table of stops. The graph
// stays right and a cause is printed, but --recopy helps only until the next such write, or not at all.
// Good: it follows each, or leaves the table or the edge out with a note. The control makes the nearest harmless write.
const { run, setUp, follow, log, CONTROL } = require("../lib/postgres");
const wide = [...Array(CONTROL ? 5 : 70).keys()].map(
  (i) => `c${i} text DEFAULT md5(random()::text)`,
);
const cases = {
  // PostgreSQL moves even a short value out of line once the row is past 2 KiB.
  "an update of a wide row with a composite foreign key": [
    `CREATE TABLE a (tenant int, id text, PRIMARY KEY (tenant, id)); INSERT INTO a VALUES (1, gen_random_uuid());
     CREATE TABLE b (id int PRIMARY KEY, n int, tenant int, a_id text, FOREIGN KEY (tenant, a_id) REFERENCES a, ${wide});
     INSERT INTO b (id, tenant, a_id) SELECT 1, 1, id FROM a`,
    "UPDATE b SET n = 1",
  ],
  // The manual says that a partition made with PARTITION OF is followed.
  "a new partition of a table whose columns all have defaults": [
    `CREATE TABLE e (id bigserial, day date ${CONTROL ? "" : "DEFAULT now()"}, PRIMARY KEY (id, day)) PARTITION BY RANGE (day)`,
    "CREATE TABLE e1 PARTITION OF e DEFAULT; INSERT INTO e (day) VALUES (now())",
  ],
  "a char(5) that refers to a varchar(5)": [
    "CREATE TABLE a (id varchar(5) PRIMARY KEY); INSERT INTO a VALUES ('ab'), ('abcde'); CREATE TABLE b (id int PRIMARY KEY, a_id char(5) REFERENCES a)",
    `INSERT INTO b VALUES (1, '${CONTROL ? "abcde" : "ab"}')`,
  ],
  // The manual says that such a numeric is an integer.
  "a domain over numeric(18, 0)": [
    `CREATE DOMAIN cents AS numeric(18, 0); CREATE TABLE a (id int PRIMARY KEY, v ${CONTROL ? "numeric(18, 0)" : "cents"})`,
    "INSERT INTO a VALUES (1, 123456789012345678)",
  ],
  "a text key of 1,100 bytes": [
    "CREATE TABLE a (url text PRIMARY KEY)",
    `INSERT INTO a VALUES (repeat('x', ${CONTROL ? 1000 : 1100}))`,
  ],
  "a bytea of 9 MB": [
    "CREATE TABLE a (id int PRIMARY KEY, file bytea)",
    `INSERT INTO a VALUES (1, repeat('x', ${CONTROL ? 1e6 : 9e6})::bytea)`,
  ],
};
run(async () => {
  const { pg, drain } = await setUp("");
  let stops = 0;
  for (const [name, [schema, write]] of Object.entries(cases)) {
    await pg.sql("DROP SCHEMA IF EXISTS s CASCADE; CREATE SCHEMA s; SET search_path = s", schema);
    const f = await follow(pg.url, ["--recopy"]).ready();
    await pg.sql("SET search_path = s", write);
    await drain(f);
    log(`${name}: ${f.state()}`);
    stops += !f.up;
    await f.stop();
  }
  log(`stops: ${stops} of ${Object.keys(cases).length}`);
  return !stops;
});
