// A standby has replaced a voter, and still has a --voters that lacks it. It loses its disk, and another voter crashes before it is back.
// Nothing in its folder says that it votes, so it starts as a replica, and the restarted voter waits for it.
// Good: commits go on. With CONTROL=1 its --voters has been corrected.
const fs = require("node:fs");
const {
  CONTROL,
  cluster,
  commit,
  jvm,
  log,
  mustBeReady,
  run,
  startNode,
  until,
} = require("../lib");

run(async () => {
  const java = jvm("512m", 2);
  const [crashed, other, dead] = await cluster({ voters: 3, java });
  const standby = startNode(3, [0, 1, 2], { java, args: ["--standby", "10"] });
  await mustBeReady(standby);
  await dead.stop();
  const isListed = async (n) => (await n.status())?.voters?.includes(standby.at);
  for (const n of [crashed, other]) await until(() => isListed(n), 120000, "the replacement");
  await mustBeReady(crashed, other, standby);

  await Promise.all([standby.stop(), crashed.stop()]);
  fs.rmSync(standby.data, { recursive: true });
  for (const n of [standby, crashed]) n.start(CONTROL ? [0, 1, 3] : [0, 1, 2]);
  for (const n of [standby, crashed]) await until(() => n.status(), 90000, "a node to start");
  const commits = await until(async () => !(await commit(other, [{ put: ["A", 1] }])).code, 20000);
  log(standby.tail(1));
  return !!commits;
});
