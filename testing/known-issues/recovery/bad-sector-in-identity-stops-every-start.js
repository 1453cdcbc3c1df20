// The sector that holds a stopped voter's file `identity` has gone bad. The voter can't tell that from an error that will pass,
// so it names the file and exits at every start, though the other voters could make up for it.
// Needs gcc, for a preloaded library that fails reads of that page, and writes of a part of it. A whole page mends it, as on a real disk.
// Good: it replaces the file and gets ready. CONTROL=1 overwrites the sector with zeros instead.
const fs = require("node:fs");
const { connect, CONTROL, dir, log, mustBeReady, ready, run, shim, startNode } = require("../lib");

const SHIM = `#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>
static int isBad(int fd, off64_t at, int mends) {
  struct stat s;
  char mark[4096];
  if (at >= 4096 || fstat(fd, &s) || !s.st_size) return 0;
  snprintf(mark, sizeof mark, "%s/bad-%lu", DIR, s.st_ino);
  if (mends) unlink(mark);
  return !access(mark, F_OK);
}
ssize_t pread64(int fd, void *to, size_t count, off64_t at) {
  if (isBad(fd, at, 0)) return errno = EIO, -1;
  return ((ssize_t (*)(int, void *, size_t, off64_t))dlsym(RTLD_NEXT, "pread64"))(fd, to, count, at);
}
ssize_t pwrite64(int fd, const void *from, size_t count, off64_t at) {
  if (isBad(fd, at, at == 0 && count >= 4096)) return errno = EIO, -1;
  return ((ssize_t (*)(int, const void *, size_t, off64_t))dlsym(RTLD_NEXT, "pwrite64"))(fd, from, count, at);
}`;

run(async () => {
  const env = shim(SHIM);
  const all = [0, 1, 2].map((i) => startNode(i, [0, 1, 2], { env }));
  await mustBeReady(all);
  const [victim] = all;
  await (await connect(victim.port)).must([{ put: ["Truck", 1] }]);
  await victim.stop("SIGTERM");
  const file = `${victim.data}/identity`;
  const { ino, size } = fs.statSync(file);
  // The link keeps a new file from getting the same inode.
  if (CONTROL) fs.writeSync(fs.openSync(file, "r+"), Buffer.alloc(Math.min(512, size)));
  else fs.linkSync(file, `${dir()}/bad-${ino}`);
  let isBack = false;
  for (let start = 1; start <= 3 && !isBack; start++) {
    isBack = await ready(victim.start(), 30000);
    log(`start ${start}: ${isBack ? "ready" : `exit ${victim.exit}`}\n${victim.tail(2)}`);
    await victim.stop();
  }
  return isBack;
});
