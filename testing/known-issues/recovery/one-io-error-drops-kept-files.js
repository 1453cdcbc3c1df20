// A replica's disk, with hard links, has 128 MiB to spare but is more than half full. One fsync fails with EIO while it keeps its old files.
// It takes that for a lack of room, and replaces the files without keeping them. Good: they are kept, at once or after a restart.
// CONTROL=1 leaves out the error. Needs root and gcc.
// Depends on timing.
const { run, log, E, ready, connect, fs, cp, cleanups } = require("../lib/harness");
const { dir, node } = require("../lib/operator");
const SHIM = `#define _GNU_SOURCE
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
  const disk = `${dir()}/small`;
  fs.mkdirSync(disk);
  cp.execFileSync("mount", ["-t", "tmpfs", "-o", "size=300m", "tmpfs", disk]);
  cleanups.unshift(() => cp.execFileSync("umount", ["-l", disk]));
  cp.execFileSync(
    "gcc",
    ["-w", "-shared", "-fPIC", `-DDIR="${dir()}"`, "-xc", "-", "-o", `${dir()}/shim.so`],
    { input: SHIM },
  );
  const voter = node(0, [0]);
  if (!(await ready(voter))) throw Error(voter.tail());
  const c = await connect(voter.port);
  const write = async (count) => {
    for (let i = 0; i < count; i++)
      await c.must([
        {
          put: ["Note", i % 60],
          set: { text: `${Math.random()}`.padEnd(1e6, "ab"[(Math.random() * 2) | 0]) },
        },
      ]);
  };
  await write(240);
  process.env.LD_PRELOAD = `${dir()}/shim.so`;
  const replica = node(1, [0], `${disk}/data`);
  if (!(await ready(replica))) throw Error(replica.tail());
  await replica.stop("SIGTERM");
  await write(300);
  if (!E("CONTROL", 0)) fs.writeFileSync(`${dir()}/fail`, "");
  if (!(await ready(replica.start())) && !(await ready(replica.start())))
    throw Error(replica.tail());
  log(
    `${(fs.statfsSync(disk).bavail * 4) >> 10} MiB free`,
    replica.said().match(/ReplacedFiles.{0,90}/g),
  );
  return fs.existsSync(`${replica.data}/before-copy-1`);
});
