// Clusters that an earlier release began.
const { sleep, until } = require("./harness");
const { snapshot } = require("./disks");
const { network } = require("./network");
const {
  release,
  startNode,
  mustBeReady,
  cluster,
  leader,
  cli,
  addVoter,
  removeVoter,
} = require("./nodes");
const { commit, mustCommit } = require("./requests");

/** Stops a node of an earlier release, and starts this build on its folder. */
async function upgrade(n, voters) {
  await n.stop("SIGTERM");
  n.launcher = undefined;
  return n.start(voters);
}

/** Upgrades the first few voters, one at a time. */
async function upgradeInTurn(voters, count = voters.length) {
  for (const n of voters.slice(0, count)) {
    await upgrade(n);
    await mustBeReady(voters);
  }
}

/** Three voters of a release, at its feature level, of which the first few then run this build. With all three, the level rises. */
async function halfUpgraded({ version, level, upgraded, ...settings }) {
  const voters = await cluster({ voters: 3, launcher: release(version), ...settings });
  const reach = (wanted) =>
    until(
      async () => (await voters[0].status())?.feature_level >= wanted,
      60000,
      `level ${wanted}`,
    );
  await reach(level);
  await upgradeInTurn(voters, upgraded);
  if (upgraded === voters.length) await reach(level + 1);
  return voters;
}

/**
 * A lone voter, `a`, takes a commit. Release 0.7.0 grows the cluster to three, which are upgraded and take 20 more commits.
 * `putBack` returns the first to when it was alone.
 */
async function grownFromOne() {
  const net = await network(4);
  const [a, b, c] = net.nodes;
  const voters = [a, b, c];
  for (const n of voters) n.launcher = release("0.7.0");
  await mustBeReady(a.start([0]));
  await commit(a, [{ put: ["Payment", "alone"] }]);
  const putBack = snapshot(a);
  for (const n of [b, c]) n.start([0, 1, 2]);
  for (const n of [b, c]) await addVoter(n, a);
  await mustBeReady(voters);
  await upgradeInTurn(voters);
  let last;
  for (let i = 0; i < 20; i++)
    last = await mustCommit(voters[i % 3], [{ put: ["Payment", i], set: { by: "three" } }]);
  await sleep(500);
  return { net, a, b, c, voters, last, putBack };
}

/**
 * Release 0.7.0 grows a cluster from two voters to five, which are upgraded and take 20 payments. The first two are then killed.
 * `putBack` returns them to when they were two. `refunds` starts them, and gives the revisions of up to three refunds that they acknowledge.
 */
async function grownFromTwo() {
  const launcher = release("0.7.0");
  const five = [0, 1, 2, 3, 4];
  const pair = await cluster({ voters: 2, launcher });
  await mustCommit(pair[0], [{ put: ["Early", 1] }]);
  await Promise.all(pair.map((n) => n.stop()));
  const copies = pair.map(snapshot);
  await mustBeReady(pair.map((n) => n.start()));
  const others = [2, 3, 4].map((i) => startNode(i, five, { launcher }));
  const all = [...pair, ...others];
  for (const n of others) await addVoter(n, pair[0]);
  await mustBeReady(all);
  await Promise.all(all.map((n) => n.stop("SIGTERM")));
  await mustBeReady(await Promise.all(all.map((n) => upgrade(n, five))));
  for (let i = 0; i < 20; i++) await mustCommit(others[0], [{ put: ["Payment", i] }]);
  await Promise.all(pair.map((n) => n.stop()));
  function putBack() {
    for (const putCopyBack of copies) putCopyBack();
    for (const n of pair) n.voters = [0, 1];
  }
  async function refunds() {
    const revisions = [];
    for (const n of pair) n.start();
    await until(async () => {
      const answer = await commit(pair[0], [{ put: ["Refund", revisions.length] }]);
      if (!answer.code) revisions.push(answer.revision);
      return revisions.length === 3;
    });
    return revisions;
  }
  return { pair, others, putBack, refunds };
}

/**
 * Release 0.3.0 adds a third voter, and removes the first two, one of them while it is down. The one that stays has two payments, and is upgraded.
 * With `missesEpoch`, its feed is held up until it is alone, so it never hears the cluster's epoch.
 */
async function leftAloneByOldRelease({ missesEpoch }) {
  const net = await network(3);
  const [a, b, only] = net.nodes;
  for (const n of net.nodes) n.launcher = release("0.3.0");
  await mustBeReady(a.start([0, 1]), b.start([0, 1]));
  // That release changes the voters only through its leader.
  const first = await leader([a, b]);
  const removed = first === a ? b : a;
  await mustCommit(first, [{ put: ["Payment", 1] }]);
  if (missesEpoch) net.set(net.linksOf(only), { hold: true, onlyFeed: true });
  await addVoter(only.start([0, 1, 2]), first);
  await removed.stop("SIGTERM");
  const remove = async () =>
    !(await cli("voters", "remove", removed.addressOf(removed.i), "--url", first.url)).rc;
  await until(remove, 60000, "the removal");
  await removeVoter(first, first);
  await first.stop();
  net.heal();
  await mustCommit(only, [{ put: ["Payment", 2] }]);
  await mustBeReady(await upgrade(only, [2]));
  return { only, removed };
}

module.exports = {
  upgrade,
  upgradeInTurn,
  halfUpgraded,
  grownFromOne,
  grownFromTwo,
  leftAloneByOldRelease,
};
