// A replica's disk is more than half full, and one fsync fails with EIO while it keeps its old files before a copy. Needs root and gcc.
// Good: they are kept whole, at once or after a restart.
// Its scene depends on timing.
const fs = require("node:fs");
const {
  dir,
  keptIn,
  log,
  ready,
  run,
  shim,
  smallDisk,
  startNode,
} = require("../../known-issues/lib");
const { payments, recoverable, up, write, writeBulk } = require("../lib/steps");

const ONE_ERROR = `#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int fsync(int fd) {
  char a[40], b[400] = {0};
  sprintf(a, "/proc/self/fd/%d", fd);
  readlink(a, b, 399);
  if (strstr(b, "before-copy-draft") && !unlink(DIR "/fail")) return errno = EIO, -1;
  return ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(fd);
}`;

run(async () => {
  const voter = startNode(0, [0]);
  await write(voter, "Payment", 50);
  await writeBulk(voter, 240, 60);
  const replica = startNode(1, [0], { data: `${smallDisk(300)}/data` });
  await payments(replica);
  await replica.stop("SIGTERM");
  await writeBulk(voter, 300, 60);
  fs.writeFileSync(`${dir()}/fail`, "");
  replica.env = shim(ONE_ERROR);
  if (!(await ready(replica.start()))) await up(replica.start());
  if (fs.existsSync(`${dir()}/fail`)) throw Error("no fsync failed");
  log("the replica keeps", keptIn(replica));
  return (
    keptIn(replica).includes("before-copy-1") &&
    (await recoverable(`${replica.data}/before-copy-1`)) === 50
  );
});
