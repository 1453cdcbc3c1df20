// Release 0.7.0 shrinks a cluster of three to one voter, and the third is removed while it is down. After the upgrade, the only voter loses
// both files of its epoch. The third then starts again, with a log that names all three.
// Good: the only voter doesn't set its data aside, and serves all 20 payments once the third is stopped.
// Its scene depends on timing.
const fs = require("node:fs");
const {
  cli,
  keptIn,
  log,
  mustBeReady,
  removeVoter,
  run,
  until,
  upgrade,
} = require("../../known-issues/lib");
const { oldNode, payments, up, write } = require("../lib/steps");

run(async () => {
  const [only, second, third] = [0, 1, 2].map((i) => oldNode(i, [0, 1, 2]));
  await mustBeReady(only, second, third);
  await write(third, "Early", 1);
  await third.stop("SIGTERM");
  await until(
    async () => !(await cli("voters", "remove", third.at, "--url", only.url)).rc,
    60000,
    "the removal",
  );
  await removeVoter(second, only);
  await second.stop();
  await write(only, "Payment", 10);
  await write(await upgrade(only, [0]), "Payment", 20);
  await only.stop("SIGTERM");
  for (const name of ["epoch", "epoch-copy"]) fs.rmSync(`${only.data}/${name}`);
  await up(only.start());

  await upgrade(third);
  await until(() => third.status(), 60000, "the third to listen");
  await until(() => !only.up || keptIn(only).length, 20000);
  await third.stop();
  await only.stop("SIGTERM");
  log("the only voter keeps", keptIn(only), only.tail(2));
  return !keptIn(only).length && (await payments(only.start())) === 20;
});
