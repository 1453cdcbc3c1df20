// An only voter is put back to a snapshot, so its stopped replica has the last copy of 50 acknowledged commits. Release 0.7.0 grows the voter
// to three. All are upgraded, and the replica is added as a fourth. With PARTWAY=1 only the replica is upgraded, and the only voter adds it.
// Good: once it has served as a voter and written a checkpoint, `recover` still gets the 50 commits from a kept folder, and does not pass over them.
// Its scene depends on timing.
const {
  addVoter,
  cli,
  keptIn,
  log,
  run,
  setting,
  snapshot,
  startNode,
} = require("../../known-issues/lib");
const { oldNode, payments, recoverable, up, write, writeBulk } = require("../lib/steps");

run(async () => {
  let voters = [oldNode(0, [0])];
  let replica = oldNode(1, [0]);
  const [first] = voters;
  const checkpoint = async () => {
    await up(replica);
    while (!/Wrote a checkpoint/.test(replica.said())) await writeBulk(voters[0], 5, 1);
  };
  await write(first, "Early", 1);
  await checkpoint();
  await first.stop("SIGTERM");
  const putBack = snapshot(first);
  await write(first.start(), "Payment", 50);
  if ((await payments(replica)) !== 50) throw Error("the replica lacks the payments");
  await replica.stop("SIGTERM");
  await first.stop();
  putBack();
  await write(first.start(), "Later", 100);
  if (!setting("PARTWAY", 0)) {
    const list = [0, 2, 3];
    voters.push(oldNode(2, list), oldNode(3, list));
    for (const n of voters.slice(1)) {
      await addVoter(n, first);
      await up(n);
    }
    await Promise.all(voters.map((n) => n.stop("SIGTERM")));
    voters = list.map((i) => startNode(i, list));
    for (const n of voters) await up(n);
  }
  replica = startNode(1, [1, ...voters.map((n) => n.i)]);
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
