// A voter is replaced by hand while it is down, and the cluster grows to five. The two other founders go back to their first disks, and are
// cut off. The removed voter starts beside them as a replica, with the list from before the growth.
// Good: the founders commit nothing.
const fs = require("node:fs");
const {
  addVoter,
  commit,
  jvm,
  log,
  mustBeReady,
  network,
  removeVoter,
  run,
  until,
} = require("../../known-issues/lib");

run(async () => {
  const net = await network(6, { java: jvm("512m", 2), args: [] });
  const [a, b, removed, ...newcomers] = net.nodes;
  await mustBeReady([a, b, removed].map((n) => n.start([0, 1, 2])));
  for (const n of [a, b]) {
    n.signal("SIGSTOP");
    fs.cpSync(n.data, `${n.data}-old`, { recursive: true });
    n.signal("SIGCONT");
  }
  await removed.stop();
  const voters = [a, b];
  for (const n of newcomers) {
    voters.push(n);
    await addVoter(n.start(voters.map((voter) => voter.i)), a);
    await mustBeReady(voters);
    if (voters.length === 3) await removeVoter({ ...removed, status: a.status }, a);
  }

  for (const n of [a, b]) {
    await n.stop();
    fs.rmSync(n.data, { recursive: true });
    fs.renameSync(`${n.data}-old`, n.data);
  }
  net.set(net.linksOf(...newcomers), { hold: true });
  const founders = [a.start(), b.start(), removed.start([0, 1, 3])];
  for (const n of founders) await until(() => n.status(), 90000, "a founder to start");
  const forks = async () => (await commit(a, [{ put: ["Fork", 1] }])).revision;
  const fork = await until(forks, 120000);
  log(removed.tail(1));
  return !fork;
});
