// An only voter is put back to a snapshot together with its clock, so its stopped replica has the last copy of 50 acknowledged commits, and nothing shows that.
// The replica takes a copy of the graph. Its disk reports 100 MiB free, so it deletes its old files at once. Needs gcc and faketime.
// Good: `recover` gets the commits from `before-copy-1`. CONTROL=1 leaves the disk its room.
// Depends on timing.
const { run, log, E, ready, connect, sleep, fs, cp } = require("../lib/harness");
const { dir, node, cli } = require("../lib/operator");
const SHIM = `#define _GNU_SOURCE
#include <dlfcn.h>
#include <sys/statvfs.h>
#define SHORT(name) int name(const char *path, struct name *disk) { \\
  int result = ((int (*)(const char *, struct name *))dlsym(RTLD_NEXT, #name))(path, disk); \\
  if (!result) disk->f_bavail = (100 << 20) / disk->f_frsize; \\
  return result; }
SHORT(statvfs) SHORT(statvfs64)`;
run(async () => {
  const shim = `${dir()}/shim.so`;
  cp.execFileSync("gcc", ["-shared", "-fPIC", "-o", shim, "-xc", "-"], { input: SHIM });
  const [voter, replica] = [node(0, [0]), node(1, [0])];
  const mustBeReady = async (n) => {
    if (!(await ready(n))) throw Error(n.tail());
  };
  const write = async (label, count) => {
    await mustBeReady(voter);
    const c = await connect(voter.port);
    for (let i = 0; i < count; i++) await c.must([{ put: [label, i] }]);
  };
  await write("Early", 10);
  await voter.stop("SIGTERM");
  fs.cpSync(voter.data, `${dir()}/snapshot`, { recursive: true });
  const snapshotAt = Date.now();
  voter.start();
  await sleep(12000);
  await write("Payment", 50);
  await mustBeReady(replica);
  log(
    "the replica serves",
    await (await connect(replica.port)).read("MATCH (p:Payment) RETURN count(p)"),
    "payments",
  );
  await sleep(1500);
  await replica.stop();
  await voter.stop();
  fs.rmSync(voter.data, { recursive: true });
  fs.renameSync(`${dir()}/snapshot`, voter.data);
  const backMs = Date.now() - snapshotAt;
  const clock = {
    LD_PRELOAD: "/usr/$LIB/faketime/libfaketimeMT.so.1",
    FAKETIME: `-${Math.round(backMs / 1000)}`,
    FAKETIME_DONT_FAKE_MONOTONIC: "1",
    FAKETIME_FORCE_MONOTONIC_FIX: "0",
  };
  Object.assign(process.env, clock);
  voter.start();
  for (const name of Object.keys(clock)) delete process.env[name];
  const until = Date.now() + backMs;
  await write("Later", 100);
  const c = await connect(voter.port);
  for (let i = 0; Date.now() < until; i++, await sleep(50)) await c.must([{ put: ["Later", i] }]);
  for (let i = 0; i < 300; i++) {
    await c.must([{ put: ["Note", 1], set: { text: `${i}`.padEnd(500000, "a") } }]);
  }
  if (!E("CONTROL", 0)) process.env.LD_PRELOAD = shim;
  replica.start();
  delete process.env.LD_PRELOAD;
  await sleep(6000);
  await mustBeReady(replica);
  log(
    "now it serves",
    await (await connect(replica.port)).read("MATCH (p:Payment) RETURN count(p)"),
    "payments",
  );
  log(`its log:\n${replica.tail(12)}`);
  const aside = `${replica.data}/before-copy-1`;
  if (fs.existsSync(`${replica.data}/set-aside-1`)) throw Error("the difference was noticed");
  if (!fs.existsSync(aside)) {
    log("its folder has only", fs.readdirSync(replica.data).join(" "));
    return false;
  }
  const recovered = await cli("recover", "--data", aside);
  log(recovered.text);
  return /at revision 60\./.test(recovered.text);
});
