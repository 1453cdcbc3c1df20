// An only voter is put back to a snapshot, so its stopped replica has the last copy of 50 acknowledged commits. Release 0.7.0 grows the voter
// to three. All are upgraded, and the replica is added as a fourth.
// Good: once it has served as a voter and written a checkpoint, `recover` still gets the 50 commits from a kept folder, and does not pass over them.
// Its scene depends on timing.
const {
  addVoter,
  cli,
  keptIn,
  log,
  network,
  recorded,
  release,
  run,
  snapshot,
  upgradeByFullStop,
} = require("../../known-issues/lib");
const { payments, recoverable, up, write, writeBulk } = require("../lib/steps");

run(async () => {
  const { nodes } = await network(4);
  const [first, replica, ...later] = nodes;
  const voters = [first, ...later];
  const checkpoint = async () => {
    await up(replica);
    while (!/Wrote a checkpoint/.test(replica.said())) await writeBulk(voters[0], 5, 1);
  };
  await recorded("promoted-replica", [0, 1, 2, 3], async () => {
    for (const n of nodes) n.launcher = release("0.7.0");
    replica.start([0]);
    await write(first.start([0]), "Early", 1);
    await checkpoint();
    await first.stop("SIGTERM");
    const putBack = snapshot(first);
    await write(first.start(), "Payment", 50);
    if ((await payments(replica)) !== 50) throw Error("the replica lacks the payments");
    await replica.stop("SIGTERM");
    await first.stop();
    putBack();
    await write(first.start(), "Later", 100);
    for (const n of later) {
      await addVoter(n.start([0, 2, 3]), first);
      await up(n);
    }
    await Promise.all(voters.map((n) => n.stop("SIGTERM")));
  });
  await upgradeByFullStop(voters);
  replica.start([0, 1, 2, 3]);
  await addVoter(replica, voters[0]);
  await checkpoint();
  if ((await replica.status()).role === "replica") throw Error("it is no voter");
  await Promise.all([replica, ...voters].map((n) => n.stop()));

  const whole = await cli("recover", "--data", replica.data);
  const found = [];
  for (const name of keptIn(replica)) found.push(await recoverable(`${replica.data}/${name}`));
  log({ kept: keptIn(replica), found, exit: whole.rc });
  return found.includes(50) && whole.rc === 3;
});
