// An only voter is put back to a snapshot together with its clock, so its stopped replica has the last copy of 50 acknowledged commits, and
// nothing shows that. The replica takes a copy of the graph, on a disk that reports 100 MiB free. Needs gcc and faketime.
// Good: `recover` gets the commits from `before-copy-1`.
// Its scene depends on timing.
const { keptIn, log, run, sleep, snapshot, startNode } = require("../../known-issues/lib");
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
  const [voter, replica] = [startNode(0, [0]), startNode(1, [0])];
  await write(voter, "Early", 10);
  await voter.stop("SIGTERM");
  const putBack = snapshot(voter);
  const snapshotAt = Date.now();
  voter.start();
  await sleep(12000);
  await write(voter, "Payment", 50);
  if ((await payments(replica)) !== 50) throw Error("the replica lacks the payments");
  await sleep(1500);
  await replica.stop();
  await voter.stop();
  putBack();
  const backMs = Date.now() - snapshotAt;
  voter.env = clockBehind(Math.round(backMs / 1000));
  voter.start();
  const end = Date.now() + backMs;
  await write(voter, "Later", 100);
  const c = await up(voter);
  for (let i = 0; Date.now() < end; i++, await sleep(50)) await c.must([{ put: ["Later", i] }]);
  await writeBulk(voter, 150, 1);
  replica.env = shortDisk();
  replica.start();
  await sleep(6000);
  await up(replica);
  const kept = keptIn(replica);
  log("the replica keeps", kept);
  if (kept.includes("set-aside-1")) throw Error("the difference was noticed");
  return (
    kept.includes("before-copy-1") && (await recoverable(`${replica.data}/before-copy-1`)) === 50
  );
});
