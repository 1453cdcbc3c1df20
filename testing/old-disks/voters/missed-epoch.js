// Release 0.3.0 adds a voter whose feed is held up, so it never hears the cluster's epoch. The other voters are removed, one of them while it is down.
// After the upgrade that one starts again. Its later epoch looks like a growth that the only voter has missed.
// Good: the only voter sets nothing aside, and serves both payments once the other is stopped. CONTROL=1 doesn't hold the feed up.
// Its scene depends on timing.
// Not in CI: it takes over a minute.
const {
  CONTROL,
  keptIn,
  leftAloneByOldRelease,
  log,
  run,
  until,
} = require("../../known-issues/lib");
const { payments } = require("../lib/steps");

run(async () => {
  const { only, removed } = await leftAloneByOldRelease({ missesEpoch: !CONTROL });
  removed.start([0, 1, 2]);
  await until(() => removed.status(), 60000, "the removed voter to listen");
  const setAside = () => keptIn(only).some((name) => name.startsWith("set-aside"));
  await until(() => !only.up || setAside(), 20000);
  log("the only voter keeps", keptIn(only), only.tail(3));
  await removed.stop();
  await only.stop("SIGTERM");
  return !setAside() && (await payments(only.start())) === 2;
});
