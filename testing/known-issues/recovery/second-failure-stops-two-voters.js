// A follower is cut off until the two other voters have excluded it. Its links heal as the other follower is killed.
// Good: the leader and the first follower commit. With CONTROL=1 the exclusion ends before the kill.
// Its scene depends on timing.
const { CONTROL, commit, leader, log, mustBeReady, network, run, until } = require("../lib");

run(async () => {
  const net = await network(3);
  await mustBeReady(net.nodes.map((n) => n.start([0, 1, 2])));
  const first = await leader(net.nodes);
  const [partner, absent] = net.nodes.filter((n) => n !== first);
  const bothSay = (words) =>
    until(() => [first, partner].every((n) => n.said().includes(words)), 60000, words);
  net.set(net.linksOf(absent), { hold: true });
  await bothSay("exclude it until it answers");
  if (CONTROL) {
    net.heal();
    await bothSay("is no longer excluded");
  }
  await partner.stop();
  net.heal();
  const commits = await until(async () => !(await commit(first, [{ put: ["A", 1] }])).code, 20000);
  log(first.tail(1));
  return !!commits;
});
