// A node of release 0.7.0 never asks a client to stay, so clients of this release that know only its address all go on to other nodes.
// Good: it keeps some of them. CONTROL=1 runs this build's nodes.
// Depends on timing.
const { cluster, CONTROL, jsClient, log, release, run, sleep, until } = require("../lib");

run(async () => {
  const [first] = await cluster({ voters: 3, launcher: CONTROL ? undefined : release("0.7.0") });
  await sleep(3000);
  const { connect } = await jsClient();
  const groups = Array.from({ length: 90 }, () =>
    connect(first.url).watch({ m: { query: "RETURN 1" } }, () => {}),
  );
  if (!(await until(() => groups.every((group) => group.state?.live), 30000)))
    throw Error("not every group became live");
  const kept = (await first.metrics()).groups;
  log(`the first node kept ${kept} of ${groups.length}`);
  return kept >= 10;
});
