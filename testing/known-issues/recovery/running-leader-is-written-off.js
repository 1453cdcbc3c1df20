// Of five voters, the others can't dial the leader, which goes on leading. A follower comes back on an old disk, and the leader is wrongly
// written off there. An entry that the follower has forgotten then commits, and a new leader lacks it.
// Right: the write-off is refused, or no revision repeats. CONTROL=1 kills the leader first.
// Not in CI: it needs quiet cores.
const crypto = require("node:crypto");
const {
  CONTROL,
  commit,
  filesHolding,
  http,
  jvm,
  leader,
  log,
  mustBeReady,
  mustCommit,
  network,
  read,
  run,
  sleep,
  snapshot,
  until,
} = require("../lib");

run(async () => {
  const net = await network(5, { java: `${jvm("512m", 2)} -XX:TieredStopAtLevel=1` });
  await mustBeReady(net.nodes.map((n) => n.start([0, 1, 2, 3, 4])));
  const old = await leader(net.nodes);
  await mustCommit(old, [{ put: ["Probe", 0] }]);
  const followers = net.nodes.filter((n) => n !== old);
  const [a, b, c, forgetful] = followers;
  const into = (...some) =>
    some.flatMap((to) => net.nodes.map((from) => `${from.i} dials ${to.i}`));
  const cut = (ones, others) =>
    net.set(
      ones.flatMap((x) => others.flatMap((y) => [`${x.i}>${y.i}`, `${y.i}>${x.i}`])),
      { hold: true },
    );
  const waitsForLeader = async () =>
    (await forgetful.status())?.waiting_for?.includes(old.addressOf(old.i));
  await sleep(1000);
  const putBack = snapshot(forgetful);
  await mustBeReady(net.nodes);
  net.set(
    followers.map((n) => `${n.i} dials ${old.i}`),
    { hold: true },
  );
  await sleep(4500);

  net.set(into(a, b, c), { rate: 20000, pieceBytes: 2000 });
  commit(old, [
    { put: ["Booking", 1], set: { papers: crypto.randomBytes(450000).toString("hex") } },
  ]);
  await until(() => filesHolding(forgetful.data, "papers").length > 0, 10000, "the entry");
  await sleep(100);
  await forgetful.stop();
  putBack();
  net.set([`${old.i} dials ${forgetful.i}`], { hold: true });
  forgetful.start();
  if (!(await until(waitsForLeader, 30000))) throw Error(old.tail(8));
  if (CONTROL) await old.stop();
  const refusal = await http(forgetful, "/v1/voters/write-off", {
    addresses: [old.addressOf(old.i)],
  });
  log(`the write-off of node ${old.i} answers`, refusal);
  if (refusal.code) return true;
  await until(async () => !(await waitsForLeader()), 20000, "the follower to be let in");

  net.set(into(c));
  net.set([a, b].map((n) => `${c.i} dials ${n.i}`));
  cut([c], [a, b, forgetful]);
  const seen = await until(async () => {
    const answer = await read(old, "MATCH (b:Booking) RETURN b.id");
    return answer.rows?.length && answer;
  }, 15000);
  if (!seen) return true;
  net.set(into(a, b));
  cut([old], [a, b]);
  const next = await until(async () => {
    const answer = await commit(a, [{ put: ["Booking", 2] }]);
    return !answer.code && answer;
  }, 30000);
  log(`a read showed the first booking at revision ${seen.revision}, and the second has`, next);
  return !next || next.revision > seen.revision;
});
