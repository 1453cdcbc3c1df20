// Clusters that an earlier release began.
const fs = require("node:fs");
const { list, sleep, until } = require("./harness");
const { restoreSnapshot, snapshot } = require("./disks");
const { network } = require("./network");
const { release, mustBeReady, leader, cli, addVoter, removeVoter } = require("./nodes");
const { recorded } = require("./recordings");
const { commit, mustCommit } = require("./requests");

/** Stops a node of an earlier release, and starts this build on its folder. */
async function upgrade(n, voters) {
  await n.stop("SIGTERM");
  n.launcher = undefined;
  return n.start(voters);
}

/** Tells a voter, rightly or not, that its folder of release 0.7.0 or earlier is no old copy. */
const callCurrent = (n) => fs.writeFileSync(`${n.data}/is-current`, "");

/** Starts this build on the folders of all voters of such a release. The others take the last one's word. */
async function upgradeByFullStop(voters) {
  callCurrent(voters.at(-1));
  await mustBeReady(voters.map((n) => n.start(voters.map(({ i }) => i))));
}

/**
 * The first few of these nodes found a cluster of release 0.7.0, and take a commit of `vertex`. Each gets a snapshot, as of a crash.
 * That release then adds the rest, and all are upgraded.
 */
async function grownAndUpgraded(voters, founderCount, vertex) {
  const founders = voters.slice(0, founderCount);
  const all = list(voters.length, (i) => i);
  const first = all.slice(0, founderCount);
  const folders = [...all, ...first.map((i) => `snapshot-${i}`)];
  await recorded(`grown-from-${founderCount}-to-${voters.length}`, folders, async () => {
    for (const n of voters) n.launcher = release("0.7.0");
    await mustBeReady(founders.map((n) => n.start(first)));
    await mustCommit(founders[0], [{ put: vertex }]);
    for (const n of founders) snapshot(n);
    for (const n of voters.slice(founderCount)) await addVoter(n.start(all), founders[0]);
    await mustBeReady(voters);
    await Promise.all(voters.map((n) => n.stop("SIGTERM")));
  });
  await upgradeByFullStop(voters);
}

/**
 * A lone voter, `a`, takes a payment. Release 0.7.0 grows the cluster to three, which are upgraded and take 20 more.
 * `putBack` returns the first to when it was alone.
 */
async function grownFromOne() {
  const net = await network(4);
  const [a, b, c] = net.nodes;
  const voters = [a, b, c];
  await grownAndUpgraded(voters, 1, ["Payment", "alone"]);
  const putBack = () => restoreSnapshot(a);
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
  const { nodes } = await network(5);
  const [pair, others] = [nodes.slice(0, 2), nodes.slice(2)];
  await grownAndUpgraded(nodes, 2, ["Early", 1]);
  for (let i = 0; i < 20; i++) await mustCommit(others[0], [{ put: ["Payment", i] }]);
  await Promise.all(pair.map((n) => n.stop()));
  function putBack() {
    for (const n of pair) restoreSnapshot(n);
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
  const name = missesEpoch ? "left-alone-without-epoch" : "left-alone";
  const { removed } = await recorded(name, [0, 1, 2], async () => {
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
    await only.stop("SIGTERM");
    return { removed: removed.i };
  });
  await upgradeByFullStop([only]);
  callCurrent(net.nodes[removed]);
  return { only, removed: net.nodes[removed] };
}

module.exports = {
  upgrade,
  callCurrent,
  upgradeByFullStop,
  grownAndUpgraded,
  grownFromOne,
  grownFromTwo,
  leftAloneByOldRelease,
};
