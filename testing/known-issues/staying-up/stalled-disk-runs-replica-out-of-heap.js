// A replica has 128 MiB of heap. Three clients send commits of 4 MB through it, one at a time each, and its disk's flushes hang for a while.
// The replica keeps up to 64 MiB of unwritten blocks and one more, whatever its heap, beside two copies of the block that it is writing. It ends with an OutOfMemoryError.
// Good: the replica stays up, and is ready once the disk answers again. It may refuse commits or drop blocks meanwhile.
// With CONTROL=1 the disk does not hang. It needs gcc.
// Depends on timing.
const fs = require("node:fs");
const {
  CONTROL,
  dir,
  fate,
  jvm,
  largeWriters,
  log,
  mustBeReady,
  ready,
  run,
  shim,
  sleep,
  startNode,
  tally,
  within,
  writeFile,
} = require("../lib");

const HANGING_DISK = `#define _GNU_SOURCE
#include <sys/syscall.h>
#include <unistd.h>
static void hang(void) { while (!access(DIR "/hangs", F_OK)) usleep(10000); }
int fsync(int fd) { hang(); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { hang(); return syscall(SYS_fdatasync, fd); }`;

run(async () => {
  const args = ["--graph-mib", "1024", "--history-mib", "64"];
  const voter = startNode(0, [0], { args, java: jvm("1g", 2) });
  const replica = startNode(1, [0], { args, java: jvm("128m", 2), env: shim(HANGING_DISK) });
  await mustBeReady(voter, replica);
  const writers = largeWriters(replica, { count: 3, bytes: 4e6, restMs: 200 });
  await sleep(8000);
  if (!replica.up) throw Error(`before any fault, the replica ${fate(replica)}`);
  if (!CONTROL) writeFile("hangs", "");
  await within(45, replica.gone);
  fs.rmSync(`${dir()}/hangs`, { force: true });
  writers.on = false;
  if (!voter.up) throw Error(`the voter ${fate(voter)}`);
  log({ answers: tally(writers.answers), replica: fate(replica) });
  return ready(replica, 30000);
});
