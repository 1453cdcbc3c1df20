// A cluster has grown from one voter to three, and the first two keep the --voters that they began with, since the log says who votes.
// One of them can't read raft/vote. It asks only those on its list, so it exits at every start, though both others are well.
// Needs gcc, for a preloaded library that fails reads. Good: it gets ready. VICTIM is 0 or 1. CONTROL=1 starts it with all three on its list.
const { run, log, E, ready, connect, fs, cp } = require("../lib/harness");
const { dir, node, cli } = require("../lib/operator");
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
  const shim = `${dir()}/shim.so`;
  cp.execFileSync("gcc", ["-shared", "-fPIC", `-DDIR="${dir()}"`, "-o", shim, "-xc", "-"], {
    input: SHIM,
  });
  process.env.LD_PRELOAD = shim;
  const all = [node(0, [0])];
  if (!(await ready(all[0]))) throw Error(all[0].tail());
  for (const i of [1, 2]) {
    all.push(node(i, [...Array(i + 1).keys()]));
    let added;
    for (let k = 0; k < 10 && added?.rc !== 0; k++)
      added = await cli("voters", "add", all[i].at, "--url", all[0].url);
    if (added.rc || !(await ready(all[i]))) throw Error(added.text);
  }
  const victim = all[E("VICTIM", 0)];
  await (await connect(victim.port)).must([{ put: ["Truck", 1] }]);
  await victim.stop("SIGTERM");
  spoil(`${victim.data}/raft/vote`);
  let isBack = false;
  for (let start = 1; start <= 2 && !isBack; start++) {
    isBack = await ready(victim.start(E("CONTROL", 0) ? [0, 1, 2] : victim.voters), 30000);
    log(`start ${start}: ${isBack ? "ready" : `exit ${victim.exit}`}\n${victim.tail(1)}`);
    await victim.stop();
  }
  return isBack;
});
