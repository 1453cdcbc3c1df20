// A replica's disk is full while it gets 50 commits, and its only voter is then put back. The operator frees the disk only after the replica
// has noticed that it differs. Needs root.
// Good: `recover` gets the 50 commits from `set-aside-1`.
// Its scene depends on timing.
const fs = require("node:fs");
const {
  keptIn,
  log,
  run,
  sleep,
  smallDisk,
  snapshot,
  startNode,
  until,
} = require("../../known-issues/lib");
const { payments, recoverable, up, write } = require("../lib/steps");

run(async () => {
  const disk = smallDisk(20);
  const [voter, replica] = [startNode(0, [0]), startNode(1, [0], { data: `${disk}/data` })];
  await write(voter, "Early", 1);
  await up(replica);
  await voter.stop("SIGTERM");
  const putBack = snapshot(voter);
  const c = await up(voter.start());
  await up(replica);
  await sleep(1500);
  try {
    fs.writeFileSync(`${disk}/filler`, Buffer.alloc(30 << 20));
  } catch (e) {
    if (e.code !== "ENOSPC") throw e;
  }
  for (let i = 0; i < 50; i++)
    await c.must([{ put: ["Payment", i], set: { text: "a".repeat(5000) } }]);
  if ((await payments(replica)) !== 50) throw Error("the replica lacks the payments");
  await voter.stop();
  putBack();
  await write(voter.start(), "Later", 100);
  await sleep(15000);
  fs.rmSync(`${disk}/filler`);
  if (!replica.up) replica.start();
  const isKept = await until(() => keptIn(replica).includes("set-aside-1"));
  await up(replica);
  await replica.stop();
  log("the replica keeps", keptIn(replica));
  return isKept && (await recoverable(`${replica.data}/set-aside-1`)) === 50;
});
