// All three voters are put back to a snapshot together with their clocks, so a stopped replica has the last copy of 50 acknowledged commits.
// It takes a copy of the graph, on a disk that reports 100 MiB free, and later writes a checkpoint. Needs gcc and faketime.
// Good: `recover` gets the commits from the folder that it has kept.
// Its scene depends on timing.
const fs = require("node:fs");
const { cluster, keptIn, log, run, snapshot, startNode, until } = require("../../known-issues/lib");
const {
  clockBehind,
  payments,
  recoverable,
  shortDisk,
  up,
  write,
  writeBulk,
} = require("../lib/steps");

run(async () => {
  const voters = await cluster({ voters: 3 });
  const stopVoters = () => Promise.all(voters.map((n) => n.stop()));
  const replica = startNode(3, [0, 1, 2]);
  await write(voters[0], "Early", 10);
  await stopVoters();
  const copies = voters.map(snapshot);
  for (const n of voters) n.start();
  await write(voters[0], "Payment", 50);
  if ((await payments(replica)) !== 50) throw Error("the replica lacks the payments");
  await until(() => fs.existsSync(`${replica.data}/vouched`), 60000, "the leader's word");
  await replica.stop("SIGTERM");
  await stopVoters();
  for (const putBack of copies) putBack();
  for (const n of voters) Object.assign(n, { env: clockBehind(3600) }).start();
  await write(voters[0], "Later", 100);
  await writeBulk(voters[0], 150, 1);

  replica.env = shortDisk();
  await up(replica.start());
  for (let i = 0; !replica.said().includes("checkpoint of"); i++) {
    if (i === 30) throw Error("the replica wrote no checkpoint");
    await writeBulk(replica, 10, 1);
  }
  const [kept] = keptIn(replica);
  log("the replica keeps", keptIn(replica));
  return !!kept && (await recoverable(`${replica.data}/${kept}`)) === 50;
});
