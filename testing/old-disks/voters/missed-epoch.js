// Release 0.3.0 adds a voter whose feed is held up, so it never hears the cluster's epoch. The other voters are removed, one of them while it is down.
// After the upgrade that one starts again. Its later epoch looks like a growth that the only voter has missed.
// Good: the only voter sets nothing aside, and serves both payments once the other is stopped. CONTROL=1 doesn't hold the feed up.
// Its scene depends on timing.
// Not in CI: it takes over a minute.
const {
  addVoter,
  cli,
  CONTROL,
  keptIn,
  leader,
  log,
  mustBeReady,
  mustCommit,
  network,
  release,
  removeVoter,
  run,
  until,
  upgrade,
} = require("../../known-issues/lib");
const { payments } = require("../lib/steps");

run(async () => {
  const net = await network(3);
  const [a, b, newcomer] = net.nodes;
  for (const n of net.nodes) n.launcher = release("0.3.0");
  await mustBeReady(a.start([0, 1]), b.start([0, 1]));
  // That release changes the voters only through its leader.
  const first = await leader([a, b]);
  const second = first === a ? b : a;
  await mustCommit(first, [{ put: ["Payment", 1] }]);
  if (!CONTROL) net.set(net.linksOf(newcomer), { hold: true, onlyFeed: true });
  await addVoter(newcomer.start([0, 1, 2]), first);
  await second.stop("SIGTERM");
  const remove = async () =>
    !(await cli("voters", "remove", second.addressOf(second.i), "--url", first.url)).rc;
  await until(remove, 60000, "the removal");
  await removeVoter(first, first);
  await first.stop();
  net.heal();
  await mustCommit(newcomer, [{ put: ["Payment", 2] }]);
  await mustBeReady(await upgrade(newcomer, [2]));

  await upgrade(second, [0, 1, 2]);
  await until(() => second.status(), 60000, "the removed voter to listen");
  const setAside = () => keptIn(newcomer).some((name) => name.startsWith("set-aside"));
  await until(() => !newcomer.up || setAside(), 20000);
  log("the only voter keeps", keptIn(newcomer), newcomer.tail(3));
  await second.stop();
  await newcomer.stop("SIGTERM");
  return !setAside() && (await payments(newcomer.start())) === 2;
});
