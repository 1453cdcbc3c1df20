// Release 0.3.0 adds a voter whose feed is held up, so it never hears the cluster's epoch. The other voters are removed, one of them while it is down.
// After the upgrade that one starts again. The only voter can't tell its later epoch from a growth that it has missed, and exits with its data intact.
// Good: the only voter goes on. CONTROL=1 doesn't hold the feed up.
// Its scene depends on timing.
const { CONTROL, fate, leftAloneByOldRelease, log, run, serves, until } = require("../lib");

run(async () => {
  const { only, removed } = await leftAloneByOldRelease({ missesEpoch: !CONTROL });
  removed.start([0, 1, 2]);
  await until(() => removed.status(), 60000, "the removed voter to listen");
  await until(() => !only.up, 60000);
  log("the only voter", fate(only));
  return serves(only);
});
