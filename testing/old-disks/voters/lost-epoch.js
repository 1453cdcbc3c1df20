// Release 0.7.0 shrinks a cluster of three to one voter, and the third is removed while it is down. After the upgrade, the only voter loses
// both files of its epoch. The third then starts again, with a log that names all three.
// Good: the only voter doesn't set its data aside, and serves all 20 payments once the third is stopped.
// Its scene depends on timing.
const fs = require("node:fs");
const {
  callCurrent,
  cli,
  keptIn,
  log,
  mustBeReady,
  network,
  recorded,
  release,
  removeVoter,
  run,
  until,
  upgradeByFullStop,
} = require("../../known-issues/lib");
const { payments, up, write } = require("../lib/steps");

run(async () => {
  const { nodes } = await network(3);
  const [only, second, third] = nodes;
  await recorded("shrunk-to-one", [0, 2], async () => {
    for (const n of nodes) n.launcher = release("0.7.0");
    await mustBeReady(nodes.map((n) => n.start([0, 1, 2])));
    await write(third, "Early", 1);
    await third.stop("SIGTERM");
    await until(
      async () => !(await cli("voters", "remove", third.addressOf(2), "--url", only.url)).rc,
      60000,
      "the removal",
    );
    await removeVoter(second, only);
    await second.stop();
    await write(only, "Payment", 10);
    await only.stop("SIGTERM");
  });
  await upgradeByFullStop([only]);
  await write(only, "Payment", 20);
  await only.stop("SIGTERM");
  for (const name of ["epoch", "epoch-copy"]) fs.rmSync(`${only.data}/${name}`);
  await up(only.start());

  callCurrent(third);
  third.start([0, 1, 2]);
  await until(() => third.status(), 60000, "the third to listen");
  await until(() => !only.up || keptIn(only).length, 20000);
  await third.stop();
  await only.stop("SIGTERM");
  log("the only voter keeps", keptIn(only), only.tail(2));
  return !keptIn(only).length && (await payments(only.start())) === 20;
});
