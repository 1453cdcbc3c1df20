// Two of a cluster's three voters have been replaced, and the third keeps the --voters that it began with, since the log says who votes.
// It can't read raft/vote. It asks only those on its list, so it exits at every start, though both others are well.
// Needs gcc, for a preloaded library that fails reads. Good: it gets ready. CONTROL=1 starts it with the present three on its list.
const fs = require("node:fs");
const {
  addVoter,
  connect,
  CONTROL,
  dir,
  log,
  mustBeReady,
  ready,
  removeVoter,
  run,
  shim,
  startNode,
} = require("../lib");

const SHIM = `#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>
ssize_t pread64(int fd, void *to, size_t count, off64_t at) {
  struct stat s;
  char mark[4096];
  if (!fstat(fd, &s) && s.st_size) {
    snprintf(mark, sizeof mark, "%s/bad-%lu", DIR, s.st_ino);
    if (!access(mark, F_OK)) return errno = EIO, -1;
  }
  return ((ssize_t (*)(int, void *, size_t, off64_t))dlsym(RTLD_NEXT, "pread64"))(fd, to, count, at);
}`;
// Reads of the file fail until the returned function is called.
function spoil(file) {
  const mark = `${dir()}/bad-${fs.statSync(file).ino}`;
  fs.linkSync(file, mark);
  return () => fs.unlinkSync(mark);
}

run(async () => {
  const env = shim(SHIM);
  const first = [0, 1, 2].map((i) => startNode(i, [0, 1, 2], { env }));
  await mustBeReady(first);
  const [victim] = first;
  for (const i of [1, 2]) {
    const successor = startNode(i + 2, [0, i + 1, i + 2]);
    await addVoter(successor, victim);
    await mustBeReady(successor);
    await removeVoter(first[i], victim);
    await first[i].stop();
  }
  await (await connect(victim.port)).must([{ put: ["Truck", 1] }]);
  await victim.stop("SIGTERM");
  spoil(`${victim.data}/raft/vote`);
  let isBack = false;
  for (let start = 1; start <= 2 && !isBack; start++) {
    isBack = await ready(victim.start(CONTROL ? [0, 3, 4] : victim.voters), 30000);
    log(`start ${start}: ${isBack ? "ready" : `exit ${victim.exit}`}\n${victim.tail(1)}`);
    await victim.stop();
  }
  return isBack;
});
