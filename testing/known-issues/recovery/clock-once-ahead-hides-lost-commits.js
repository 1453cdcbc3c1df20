// An only voter's clock was once an hour ahead, and has been right since. Commit times never fall, so for that hour all commits have one time. Then the
// voter is put back to an older copy of its disk, and takes many commits. That leaves no pause, so the stopped replica, which has the last copy of 50
// acknowledged commits, copies the graph over them. It logs no difference and makes no `set-aside-1`.
// Good: it sets its files aside. CONTROL=1 never has a wrong clock.
const { run, log, E, ready, connect, sleep, fs, cp } = require("../lib/harness");
const { dir, node } = require("../lib/operator");
run(async () => {
  if (!E("CONTROL", 0)) {
    const library = cp.execSync("faketime -m -f +0 printenv LD_PRELOAD").toString().trim();
    Object.assign(process.env, {
      LD_PRELOAD: library,
      FAKETIME: "+1h",
      FAKETIME_DONT_FAKE_MONOTONIC: "1",
      FAKETIME_FORCE_MONOTONIC_FIX: "0",
    });
  }
  const voter = node(0, [0]);
  delete process.env.LD_PRELOAD;
  const replica = node(1, [0]);
  const mustBeReady = async (n) => {
    if (!(await ready(n))) throw Error(n.tail());
  };
  const write = async (label, count) => {
    await mustBeReady(voter);
    const c = await connect(voter.port);
    let last;
    for (let i = 0; i < count; i++) last = await c.must([{ put: [label, i] }]);
    log(label, last);
  };
  const payments = async () => {
    await mustBeReady(replica);
    return (await connect(replica.port)).read("MATCH (p:Payment) RETURN count(p)");
  };
  await write("Early", 10);
  await voter.stop("SIGTERM");
  fs.cpSync(voter.data, `${dir()}/snapshot`, { recursive: true });
  voter.start();
  await write("Payment", 50);
  await sleep(1500);
  log("the replica serves", await payments(), "payments");
  await replica.stop("SIGTERM");
  await voter.stop();
  fs.rmSync(voter.data, { recursive: true });
  fs.renameSync(`${dir()}/snapshot`, voter.data);
  voter.start();
  await write("Later", 100);
  const c = await connect(voter.port);
  for (let i = 0; i < 300; i++) {
    await c.must([{ put: ["Note", 1], set: { text: `${i}`.padEnd(500000, "a") } }]);
  }
  replica.start();
  await sleep(6000);
  log("now it serves", await payments(), "payments");
  log(`its log:\n${replica.tail(8)}`);
  log("its folder has", fs.readdirSync(replica.data).join(" "));
  return fs.existsSync(`${replica.data}/set-aside-1`);
});
