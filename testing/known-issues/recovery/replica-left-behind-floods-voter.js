// A replica of 0.2.0 that an upgrade left behind is only to log that and stop serving. But the upgraded voter accepts it
// again and again, with no rest, and each time sends it megabytes of blocks that it can't read. At 0.5 MB/s of commits the
// voter sends hundreds of MB/s, and commits slow down. Good: under 20 MB/s. CONTROL=1 upgrades the replica too.
// Not in CI: OLD_LAUNCHER must be the launcher of release 0.2.0.
const { E, log, ready, connect, pump, run, sleep, fs, cp, nodes } = require("../lib/harness");
const { dir, at, node } = require("../lib/operator");
function old(i) {
  const n = {
    url: `http://${at(i)}`,
    up: true,
    p: cp.spawn(
      process.env.OLD_LAUNCHER,
      ["node", "--data", `${dir()}/${i}`, "--listen", at(i), "--voters", at(0)],
      {
        stdio: "ignore",
        env: { ...process.env, ABREAST_JAVA_OPTS: `-Xmx1g ${process.env.ABREAST_JAVA_OPTS ?? ""}` },
      },
    ),
  };
  const gone = new Promise((r) =>
    n.p.on("exit", () => {
      n.up = false;
      r();
    }),
  );
  n.stop = (signal = "SIGKILL") => {
    if (n.up) n.p.kill(signal);
    return gone;
  };
  nodes.push(n);
  return n;
}
run(async () => {
  if (!process.env.OLD_LAUNCHER) throw Error("set OLD_LAUNCHER");
  const [voter, replica] = [old(0), old(1)];
  for (const n of [voter, replica]) if (!(await ready(n))) throw Error("0.2.0 did not start");
  await (await connect()).must([{ put: ["A", -1] }]);
  await sleep(500);
  if (E("CONTROL", 0)) {
    await replica.stop("SIGTERM");
    node(1, [0]);
  }
  await voter.stop("SIGTERM");
  const upgraded = node(0, [0]);
  if (!(await ready(upgraded))) throw Error(upgraded.tail());
  await sleep(1500);
  const c = await connect();
  const written = () =>
    +/wchar: (\d+)/.exec(fs.readFileSync(`/proc/${upgraded.p.pid}/io`, "utf8"))[1];
  const load = () => pump(c, 500, 8, (i) => [{ put: ["A", i], set: { note: "x".repeat(1000) } }]);
  await load();
  const before = written();
  const { ack } = await load();
  const rate = (written() - before) / 8e6;
  log("commits, in ms:", ack);
  log(`the voter writes ${rate.toFixed(1)} MB/s`);
  return rate < 20;
});
