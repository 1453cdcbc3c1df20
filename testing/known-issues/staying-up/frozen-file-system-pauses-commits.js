// The leader's file system takes no writes at all. The thread that applies the log stores its place in a mapped file, and so hangs too.
// No commit is answered until the leader has resigned, after about 5 s.
// Good: commits go on meanwhile. CONTROL=1 freezes a follower's file system. Needs root.
// Not in CI: it mounts loop devices, and a run that is killed would leave one frozen.
const cp = require("node:child_process");
const fs = require("node:fs");
const {
  CONTROL,
  cleanups,
  dir,
  leader,
  list,
  log,
  mustBeReady,
  mustCommit,
  now,
  run,
  startNode,
} = require("../lib");

const sh = (command, ...args) => cp.execFileSync(command, args, { stdio: "pipe" });

function ownFileSystem(i) {
  const disk = `${dir()}/disk-${i}`;
  fs.mkdirSync(disk);
  sh("truncate", "-s", "500M", `${disk}.img`);
  sh("mkfs.ext4", "-q", `${disk}.img`);
  sh("mount", "-o", "loop", `${disk}.img`, disk);
  cleanups.push(() => sh("umount", "-l", disk));
  return disk;
}

run(async () => {
  const disks = list(3, ownFileSystem);
  const voters = list(3, (i) => startNode(i, [0, 1, 2], { data: `${disks[i]}/data` }));
  await mustBeReady(voters);
  const first = await leader(voters);
  const [follower, other] = voters.filter((n) => n !== first);
  const write = () => mustCommit(other, [{ put: ["Truck", 1] }]);
  await write();

  const frozen = disks[(CONTROL ? follower : first).i];
  let longest = 0;
  sh("fsfreeze", "--freeze", frozen);
  try {
    for (const end = now() + 4000; now() < end; ) {
      const began = now();
      await write().catch(() => {});
      longest = Math.max(longest, now() - began);
    }
  } finally {
    sh("fsfreeze", "--unfreeze", frozen);
  }
  log(`the slowest commit took ${Math.round(longest)} ms`);
  return longest < 3000;
});
