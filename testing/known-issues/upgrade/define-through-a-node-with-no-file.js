// During an upgrade from 0.9.3, a definition comes through a replica just as the level rises. That ends the upgrade file's effect on every
// node: always if the replica has no file, and at times if it has. Right: the console's query works afterwards. CONTROL=1 defines nothing.
// Not in CI: it takes four nodes, and wins its race only on quiet cores.
const {
  CONTROL,
  abreast,
  cluster,
  define,
  http,
  leader,
  log,
  mustBeReady,
  release,
  run,
  secured,
  signIn,
  sleep,
  startNode,
  until,
  upgrade,
} = require("../lib");

run(async () => {
  const voters = await cluster({ voters: 3, ...secured(), launcher: release("0.9.3") });
  await define(voters[0], { depots: { query: "MATCH (d:Depot) RETURN d.id" } });
  await abreast(voters[0], "define", "--check", "--upgrade", "upgrade.json");
  const withFile = secured("--upgrade", "upgrade.json");
  const replica = startNode(3, [0, 1, 2], secured());
  await mustBeReady(replica);
  const upgradeWithFile = async (n) => mustBeReady(await upgrade(Object.assign(n, withFile)));
  for (const n of voters.slice(0, 2)) await upgradeWithFile(n);

  const names = { report: { query: "RETURN 1", console: false } };
  const deploys = setInterval(
    () => CONTROL || http(replica, "/v1/definitions", names).catch(() => {}),
    5,
  );
  await upgradeWithFile(voters[2]);
  await until(
    async () => (await (await leader(voters)).status()).feature_level > 10,
    60000,
    "the level",
  );
  await sleep(1000);
  clearInterval(deploys);
  await sleep(7000);
  const rows = await (await signIn(voters[0], "console", "ann")).readNamed("depots");
  log("the console gets", rows);
  return Array.isArray(rows);
});
