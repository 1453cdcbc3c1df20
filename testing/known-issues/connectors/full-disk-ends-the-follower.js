// A voter's disk is full for a few seconds, in which PostgreSQL commits. The cluster takes writes again by itself, but the follower has exited.
// Right: the follower goes on. CONTROL=1 has PostgreSQL commit only once there is room again.
const {
  CONTROL,
  fillDisk,
  follow,
  log,
  nodeAndPostgres,
  run,
  smallDisk,
  until,
  within,
} = require("../lib");

run(async () => {
  const disk = smallDisk(700);
  const { pg, c, drain } = await nodeAndPostgres("SELECT 1", { node: { data: `${disk}/data` } });
  const follower = await follow(pg.url).ready(120000);
  const writesGet = (code) =>
    until(
      async () => (await c.commit([{ put: ["Probe", 1] }])).code === code,
      60000,
      `writes to get ${code}`,
    );
  const free = fillDisk(disk, 30);
  await writesGet("graph_full");
  if (!CONTROL) await pg.sql("UPDATE mark SET n = n + 1");
  await within(15, follower.gone);
  free();
  await writesGet(undefined);
  await drain(follower, 60000);
  log(`the follower is ${follower.state()}`);
  return follower.up;
});
