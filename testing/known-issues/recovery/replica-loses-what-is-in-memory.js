// A replica's disk is full, so it has its newest commits only in memory. The voter is lost, and the replica is stopped with SIGTERM.
// `recover` then makes a cluster that lacks those commits, though the replica had served them.
// Good: all 20 payments are recovered. CONTROL=1 leaves room on the disk. Needs root.
// Its scene depends on timing.
const fs = require("node:fs");
const {
  CONTROL,
  log,
  mustBeReady,
  mustCommit,
  mustRun,
  read,
  run,
  smallDisk,
  startNode,
  until,
} = require("../lib");

const DISK_MIB = 512;
const PAYMENTS = 20;
const payments = async (n) => (await read(n, "MATCH (p:Payment) RETURN count(p)")).rows?.[0];

function fill(file) {
  try {
    fs.writeFileSync(file, Buffer.alloc(DISK_MIB << 20));
  } catch (e) {
    if (e.code !== "ENOSPC") throw e;
  }
}

run(async () => {
  const disk = smallDisk(DISK_MIB);
  const voter = startNode(0, [0]);
  const replica = startNode(1, [0], { data: `${disk}/replica` });
  await mustBeReady(voter, replica);
  await mustCommit(voter, [{ put: ["Account", 1] }]);
  await until(() => payments(replica), 60000, "the replica");
  // This puts all that the replica has so far on its disk.
  await replica.stop("SIGTERM");
  await mustBeReady(replica.start());

  if (!CONTROL) fill(`${disk}/filler`);
  for (let i = 0; i < PAYMENTS; i++)
    await mustCommit(voter, [{ put: ["Payment", i], set: { note: "x".repeat(10000) } }]);
  await until(async () => (await payments(replica))?.[0] === PAYMENTS, 60000, "the payments");
  await voter.stop();
  await replica.stop("SIGTERM");

  fs.rmSync(`${disk}/filler`, { force: true });
  await mustRun("recover", "--data", replica.data);
  await mustBeReady(replica.start([1]));
  const [kept] = await until(() => payments(replica), 60000, "the new cluster");
  log(`${kept} of ${PAYMENTS} payments were recovered`);
  return kept === PAYMENTS;
});
