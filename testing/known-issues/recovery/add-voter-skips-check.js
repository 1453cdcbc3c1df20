// `abreast voters add` is to refuse a node of an older release, or one too small for the graph. The leader asks the
// node once, and takes silence for a yes. So if the newcomer is still starting, or stalls for under 3 s as it does
// here, it becomes a voter. A node of 0.2.0 then halts at every start, and a cluster that
// had one voter takes no more commits; a node that is too small sets the graph's limit, and writes get `graph_full`.
// With OLD_LAUNCHER set to the launcher of 0.2.0, the newcomer is of that release. Otherwise it is too small.
// Good: it is never added. CONTROL=1 leaves out the stall.
// Depends on timing.
const {
  E,
  log,
  ready,
  connect,
  run,
  fs,
  cp,
  sleep,
  nodes,
  cleanups,
  LAUNCHER,
  PORT,
} = require("../lib/harness");
const { dir, at, node, cli } = require("../lib/operator");
const net = require("node:net");
const OLD = process.env.OLD_LAUNCHER;
function newcomer(k) {
  const n = {};
  const out = fs.openSync(`${dir()}/new.log`, "w");
  n.p = cp.spawn(
    OLD ?? LAUNCHER,
    [
      "node",
      "--data",
      `${dir()}/new-${k}`,
      "--listen",
      at(1),
      "--voters",
      `${at(0)},${at(1)}`,
      ...(OLD ? [] : ["--graph-mib", "1"]),
    ],
    {
      stdio: ["ignore", out, out],
      env: { ...process.env, ABREAST_JAVA_OPTS: `-Xmx512m ${process.env.ABREAST_JAVA_OPTS ?? ""}` },
    },
  );
  n.up = true;
  n.gone = new Promise((r) =>
    n.p.on("exit", () => {
      n.up = false;
      r();
    }),
  );
  n.stop = () => {
    if (n.up) n.p.kill("SIGKILL");
    return n.gone;
  };
  nodes.push(n);
  return n;
}
run(async () => {
  const a = node(0, [0]);
  if (!(await ready(a))) throw Error(a.tail());
  const c = await connect(a.port);
  const tries = E("CONTROL", 0) ? 2 : 8;
  await c.load(10000, (i) => [{ put: ["Truck", i], set: { note: "x".repeat(200) } }]);
  // The command first asks --url for the status. This relay only tells when it does.
  let asked;
  const relay = net
    .createServer((s) => {
      const t = net.connect(a.port, "127.0.0.1");
      for (const x of [s, t]) x.on("error", () => {});
      s.pipe(t).pipe(s);
      t.once("data", () => asked());
    })
    .listen(PORT + 30, "127.0.0.1");
  cleanups.push(() => relay.close());
  for (let k = 1; k <= tries; k++) {
    const n = newcomer(k);
    const pause = 2300 + 150 * k;
    while (!/not one of the voters/.test(fs.readFileSync(`${dir()}/new.log`, "utf8"))) {
      if (!n.up) throw Error("the newcomer has stopped");
      await sleep(100);
    }
    if (!E("CONTROL", 0)) n.p.kill("SIGSTOP");
    asked = () => sleep(pause).then(() => n.p.kill("SIGCONT"));
    const r = await cli("voters", "add", at(1), "--url", `http://127.0.0.1:${PORT + 30}`);
    log(`exit ${r.rc}: ${r.text.slice(0, 170)}`);
    await sleep(3000);
    if ((await a.status()).voters.length > 1) {
      const wrote = await Promise.race([
        c.commit([{ put: ["Truck", -1] }]),
        sleep(15000).then(() => ({ code: "no answer" })),
      ]);
      log(
        `the newcomer is ${n.up ? "up" : "down"}; a commit now gets: ${wrote.code ?? "committed"}`,
      );
      log(`an unfit node became a voter at try ${k}`);
      return false;
    }
    await n.stop();
  }
  log(`no unfit node became a voter in ${tries} tries`);
  return true;
});
