// A row gets a bytea of 9 MB, whose text takes more than the 16 MiB of a vertex. The follower stops, and names the column.
// Good: it goes on, and the graph has the whole value. CONTROL=1 stores 8 MB.
// Its scene depends on timing.
const { CONTROL, follow, log, nodeAndPostgres, run } = require("../lib");

run(async () => {
  const { pg, c, drain } = await nodeAndPostgres(
    "CREATE TABLE files (id int PRIMARY KEY, body bytea)",
  );
  const follower = await follow(pg.url).ready();
  const [[theirs]] = await pg.sql(
    `INSERT INTO files VALUES (1, repeat('x', ${CONTROL ? 8e6 : 9e6})::bytea) RETURNING length(body::text)`,
  );
  await drain(follower);
  const ours = (await c.read("MATCH (f:files) RETURN size(f.body)")).flat();
  log({ theirs, ours }, "and the follower is", follower.state());
  return ours[0] === theirs;
});
