// A replica's disk has no hard links, and room for one kept folder. At its second copy it gives up the NEWEST files and leaves the older folder.
// Good: before-copy-2 exists, as the oldest goes first. CONTROL=1 deletes before-copy-1 by hand, which shows that this makes room. Needs root and gcc.
// Depends on timing.
const { run, log, E, ready, connect, fs, cp, cleanups } = require("../lib/harness");
const { dir, node } = require("../lib/operator");
run(async () => {
  const disk = `${dir()}/small`;
  fs.mkdirSync(disk);
  cp.execFileSync("mount", ["-t", "tmpfs", "-o", `size=${E("MB", 640)}m`, "tmpfs", disk]);
  cleanups.unshift(() => cp.execFileSync("umount", ["-l", disk]));
  cp.execFileSync("gcc", ["-shared", "-fPIC", "-xc", "-", "-o", `${dir()}/nolink.so`], {
    input:
      "#include <errno.h>\nint link(const char *a, const char *b) { errno = EPERM; return -1; }",
  });
  const voter = node(0, [0]);
  if (!(await ready(voter))) throw Error(voter.tail());
  const c = await connect(voter.port);
  const write = async (count) => {
    for (let i = 0; i < count; i++)
      await c.must([
        {
          put: ["Note", i % 170],
          set: { text: `${Math.random()}`.padEnd(1e6, "ab"[(Math.random() * 2) | 0]) },
        },
      ]);
  };
  await write(340);
  process.env.LD_PRELOAD = `${dir()}/nolink.so`;
  const replica = node(1, [0], `${disk}/data`);
  const kept = () => fs.readdirSync(replica.data).filter((f) => f.startsWith("before-copy"));
  if (!(await ready(replica))) throw Error(replica.tail());
  for (const copy of [1, 2]) {
    await replica.stop("SIGTERM");
    await write(340);
    if (copy === 2 && E("CONTROL", 0))
      fs.rmSync(`${replica.data}/before-copy-1`, { recursive: true });
    replica.start();
    if (!(await ready(replica))) throw Error(replica.tail());
    log(
      copy,
      kept(),
      `${(fs.statfsSync(disk).bavail * 4) >> 10} MiB free`,
      replica.said().match(/.*before.(the )?copy.*/g),
    );
  }
  return /are kept in/.test(replica.said());
});
