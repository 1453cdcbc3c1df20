// A node of release 0.7.0 never asks a client to stay, so clients of this release that know only its address all go on to other nodes.
// Good: it keeps some of them. CONTROL=1 runs this build's nodes.
// Not in CI: GROWING_LAUNCHER must be the launcher of release 0.7.0.
const { E, log, cluster, run, sleep } = require("../lib/harness");
const { js, until } = require("../lib/clients");
const { olderVoters } = require("../lib/operator");
run(async () => {
  const [first] = await (E("CONTROL", 0)
    ? cluster({ voters: 3 })
    : olderVoters("GROWING_LAUNCHER", [0, 1, 2]));
  await sleep(3000);
  const { connect } = await js();
  const groups = Array.from({ length: 90 }, () =>
    connect(first.url).watch({ m: { query: "RETURN 1" } }, () => {}),
  );
  if (!(await until(() => groups.every((group) => group.state?.live), 30000)))
    throw Error("not every group became live");
  const metrics = await (await fetch(`${first.url}/metrics`)).text();
  const kept = +/^abreast_groups (\S+)$/m.exec(metrics)[1];
  log(`the first node kept ${kept} of ${groups.length}`);
  return kept >= 10;
});
