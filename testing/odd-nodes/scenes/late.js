// A replica hears nothing from its voter while the data, the names, a policy and a constraint change. It gets the requests, and then the news.
// Its scene depends on timing.
const { mustBeReady, read, run, until } = require("../../known-issues/lib");
const { behaves, nodesWith } = require("../lib/compare");
const { firstHalf, secondHalf } = require("../lib/history");

run(async () => {
  const net = await nodesWith(2);
  const [leader, odd] = net.nodes;
  await mustBeReady(net.nodes.map((n) => n.start([0])));
  await firstHalf(leader);
  await until(async () => (await read(odd, "RETURN 1")).rows, 120000, "the replica to catch up");

  net.set(["0>1"], { hold: true });
  const revision = await secondHalf(leader);
  return behaves({ leader, odd, revision, catchUp: net.heal, oddSeconds: 0.7 });
});
