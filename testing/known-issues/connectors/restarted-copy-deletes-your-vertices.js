// A client puts a vertex under a mapped label during a first copy with --in-steps. That copy is interrupted, and the next one takes the
// vertex for a leftover and deletes it.
// Good: the vertex stays. CONTROL=1 does not interrupt the copy.
// Its scene depends on timing.
const { CONTROL, follow, log, nodeAndPostgres, run, until } = require("../lib");

run(async () => {
  const { pg, c } = await nodeAndPostgres("CREATE TABLE bikes (id int PRIMARY KEY)");
  const job = await pg.session();
  await job.query("BEGIN; INSERT INTO bikes VALUES (1)");
  let follower = follow(pg.url, ["--in-steps"]);
  const hasSlot = async () => (await pg.sql("SELECT FROM pg_replication_slots")).length;
  await until(hasSlot, 60000, "the slot");
  await c.must([{ put: ["bikes", 9] }]);
  if (!CONTROL) await follower.stop();
  await job.query("COMMIT");
  if (!CONTROL) follower = follow(pg.url, ["--in-steps"]);
  await follower.ready();
  const ids = (await c.read("MATCH (b:bikes) RETURN b.id")).flat();
  log("the bikes are", ids);
  return ids.includes(9);
});
