// One replica's disk takes only small writes from revision 10 on. Another saves all 310 commits, and is stopped. Release 0.7.0 then grows the
// cluster from one voter to two, and the first replica stores the new epoch. The voters' disks are lost. The replicas ran 0.9.3.
// Good: `recover` chooses the folder with all commits. With OLD_REPLICAS=1 their folders are 0.7.0's, and it refuses until it is told which.
// Its scene depends on timing.
const fs = require("node:fs");
const {
  addVoter,
  cli,
  dir,
  log,
  recorded,
  release,
  run,
  setting,
  shim,
  sleep,
  startNode,
  unstartedNode,
} = require("../../known-issues/lib");
const { payments, up, write } = require("../lib/steps");

const TIGHT_DISK = `#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <unistd.h>
ssize_t pwrite64(int fd, const void *from, size_t count, off64_t at) {
  if (count > 4096 && !access(DIR "/tight", F_OK)) return errno = ENOSPC, -1;
  return ((ssize_t (*)(int, const void *, size_t, off64_t))dlsym(RTLD_NEXT, "pwrite64"))(fd, from, count, at);
}`;

const HAS_OLD_REPLICAS = !!setting("OLD_REPLICAS", 0);

async function leaveOneReplicaBehind() {
  const oldNode = (i, voters) => startNode(i, voters, { launcher: release("0.7.0") });
  const launcher = release(HAS_OLD_REPLICAS ? "0.7.0" : "0.9.3");
  const [voter, best] = [oldNode(0, [0]), startNode(4, [0], { launcher })];
  const behind = startNode(3, [0], { launcher, env: shim(TIGHT_DISK) });
  for (const n of [behind, best]) await up(n);
  await write(voter, "Payment", 10);
  await sleep(1500);
  fs.writeFileSync(`${dir()}/tight`, "");
  const c = await up(voter);
  for (let i = 10; i < 310; i++)
    await c.must([
      { put: ["Payment", i] },
      { put: ["Note", i % 10], set: { text: `${i}`.padEnd(300000, "a") } },
    ]);
  await payments(best);
  await best.stop("SIGTERM");
  const second = oldNode(1, [0, 1]);
  await addVoter(second, voter);
  await up(second);
  await sleep(2000);
}

run(async () => {
  await recorded(
    HAS_OLD_REPLICAS ? "best-old-replica" : "best-replica",
    [3, 4],
    leaveOneReplicaBehind,
  );
  const [behind, best] = [3, 4].map((i) => unstartedNode(i));

  const recover = ["recover", "--data", behind.data, best.data];
  let r = await cli(...recover);
  log(`exit ${r.rc}: ${r.text}`);
  if (HAS_OLD_REPLICAS) {
    if (r.rc !== 3 || !r.text.includes("can't be compared")) return false;
    r = await cli(...recover, "--choose", best.data);
  }
  return (
    r.text.startsWith(`${best.data} now starts`) && (await payments(startNode(4, [4]))) === 310
  );
});
