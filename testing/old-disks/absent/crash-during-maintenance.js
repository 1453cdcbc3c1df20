// One of three voters is stopped for maintenance. The other follower is later killed and starts again, and then the leader, on an empty disk.
// Good: commits go on after each, none is lost, and the first voter counts again once it is back.
const fs = require("node:fs");
const { cluster, jvm, leader, mustBeReady, run, until } = require("../../known-issues/lib");
const { startWriter } = require("../lib/writer");

run(async () => {
  const nodes = await cluster({ voters: 3, java: jvm("512m", 2) });
  const leading = await leader(nodes);
  const [away, follower] = nodes.filter((n) => n !== leading);
  const writer = startWriter(nodes);
  const excludes = async (n) => (await n.status())?.excluded_voter === away.at;
  await away.stop("SIGTERM");

  for (const victim of [follower, leading]) {
    if (!(await until(async () => (await excludes(follower)) && excludes(leading)))) return false;
    await victim.stop();
    if (victim === leading) fs.rmSync(victim.data, { recursive: true });
    victim.start();
    if (!(await writer.goesOn(90))) return false;
  }

  away.start();
  await mustBeReady(nodes);
  await follower.stop();
  return (await writer.goesOn(90)) && writer.isKeptBy([away, leading]);
});
