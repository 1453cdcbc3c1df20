// Needs root. The voters run as another user. `sudo abreast set-aside --data DIR --entry N` leaves a new file of the
// log that belongs to root, so the voter exits at every start, in the very procedure that is to bring it back.
// Good: like `restore` and `recover`, it leaves the files to the folder's owner. CONTROL=1 runs it as that owner.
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
  LAUNCHER,
  PORT,
} = require("../lib/harness");
const { dir, at, leader } = require("../lib/operator");
const USER = { uid: 65534, gid: 65534 };
const env = {
  ...process.env,
  ABREAST_JAVA_OPTS: `-Xmx512m ${process.env.ABREAST_JAVA_OPTS ?? ""}`,
};
function voter(i) {
  const n = {
    url: `http://${at(i)}`,
    port: PORT + 3 * i,
    data: `${dir()}/${i}`,
    log: `${dir()}/${i}.log`,
  };
  n.start = () => {
    const out = fs.openSync(n.log, "w");
    n.p = cp.spawn(
      LAUNCHER,
      ["node", "--data", n.data, "--listen", at(i), "--voters", [0, 1, 2].map(at).join()],
      { cwd: dir(), stdio: ["ignore", out, out], env, ...USER },
    );
    n.up = true;
    n.gone = new Promise((r) =>
      n.p.on("exit", () => {
        n.up = false;
        r();
      }),
    );
    return n;
  };
  n.stop = () => {
    if (n.up) n.p.kill("SIGKILL");
    return n.gone;
  };
  n.status = () =>
    fetch(`${n.url}/v1/status`).then(
      (r) => r.json(),
      () => null,
    );
  nodes.push(n);
  return n.start();
}
run(async () => {
  fs.chownSync(dir(), USER.uid, USER.gid);
  const ns = [0, 1, 2].map(voter);
  const command = (...args) => {
    const r = cp.spawnSync(LAUNCHER, args, {
      cwd: dir(),
      env,
      encoding: "utf8",
      ...(E("CONTROL", 0) ? USER : {}),
    });
    return (r.stdout + r.stderr).trim();
  };
  for (const n of ns) if (!(await ready(n))) throw Error(fs.readFileSync(n.log, "utf8"));
  const first = await leader(ns);
  const c = await connect(first.port);
  await c.must([{ put: ["A", 1] }]);
  await sleep(500);
  // An entry that no voter has applied stands in for one that halts them.
  for (const n of ns) if (n !== first) n.p.kill("SIGSTOP");
  c.commit([{ put: ["A", 2] }]);
  await sleep(700);
  await Promise.all(ns.map((n) => n.stop()));
  const entry = Math.max(
    ...ns.map(
      (n) => +(/not applied is (\d+)/.exec(command("set-aside", "--data", n.data))?.[1] ?? 0),
    ),
  );
  if (!entry) throw Error("no entry to set aside");
  for (const n of ns)
    log(command("set-aside", "--data", n.data, "--entry", `${entry}`).split("\n")[0]);
  log(
    "root's files:",
    cp
      .execFileSync("find", [...ns.map((n) => n.data), "-uid", "0"], { encoding: "utf8" })
      .split("\n")
      .filter(Boolean),
  );
  for (const n of ns) n.start();
  const up = await Promise.all(ns.map((n) => ready(n, 25000)));
  for (const n of ns)
    if (!n.up)
      log(
        fs
          .readFileSync(n.log, "utf8")
          .split("\n")
          .filter((l) => /Exception|ERROR/.test(l))
          .join("\n"),
      );
  log(`voters that are ready again: ${up.filter(Boolean).length} of 3`);
  return up.every(Boolean);
});
