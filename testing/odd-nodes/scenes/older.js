// Of two voters, the one that gets the requests runs the last release. The other leads.
// Its scene depends on timing.
const { leader: leaderOf, mustBeReady, run, until } = require("../../known-issues/lib");
const { behaves, nodesWith } = require("../lib/compare");
const { firstHalf, secondHalf } = require("../lib/history");

run(async () => {
  const { nodes } = await nodesWith(2, [1]);
  const [leader, odd] = nodes;
  await mustBeReady(nodes.map((n) => n.start([0, 1])));
  const hasHandedOver = async () => {
    if ((await leaderOf(nodes)) === leader) return true;
    await odd.stop("SIGTERM");
    await mustBeReady(leader, odd.start());
  };
  await until(hasHandedOver, 300000, "the newer voter to lead");
  await firstHalf(leader);
  const revision = await secondHalf(leader);
  return behaves({ leader, odd, revision, hasOlderVoter: true });
});
