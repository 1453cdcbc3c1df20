// The manual's Upgrade says that a voter which is dead for good only "holds the level down until you replace or remove
// it". Of three voters, it takes the cluster down at the first step: 0.2.0 leaves no token on SIGTERM, so the upgraded
// voter waits for the dead one, and with no leader `voters remove` is refused too.
// Good: commits go on, or the manual says to remove a dead voter first (then drop this script). CONTROL=1 does that.
// Not in CI: OLD_LAUNCHER must be the launcher of release 0.2.0.
const { E, log, ready, connect, run, sleep, cp, nodes } = require("../lib/harness");
const { dir, at, node, cli, leader } = require("../lib/operator");
function old(i) {
  const n = {
    url: `http://${at(i)}`,
    up: true,
    p: cp.spawn(
      process.env.OLD_LAUNCHER,
      ["node", "--data", `${dir()}/${i}`, "--listen", at(i), "--voters", [0, 1, 2].map(at).join()],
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
  n.status = () =>
    fetch(`${n.url}/v1/status`).then(
      (r) => r.json(),
      () => null,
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
  const ns = [0, 1, 2].map(old);
  const remove = () => cli("voters", "remove", at(2), "--url", ns[1].url);
  for (const n of ns) if (!(await ready(n))) throw Error("0.2.0 did not start");
  await ns[2].stop();
  await sleep(3000);
  await leader(ns);
  await sleep(2000);
  await (await connect()).must([{ put: ["A", 1] }]);
  if (E("CONTROL", 0) && (await remove()).rc) throw Error("not removed");
  await ns[0].stop("SIGTERM");
  const upgraded = node(0, E("CONTROL", 0) ? [0, 1] : [0, 1, 2]);
  const isUp = await ready(upgraded, 40000);
  if (!isUp) log(upgraded.tail(1), "\nvoters remove:", await remove());
  const r = await fetch(`${ns[1].url}/v1/commit`, {
    method: "POST",
    body: '{"do":[{"put":["A",2]}]}',
  });
  log(`after the first voter's upgrade, a commit gets HTTP ${r.status}`);
  return r.ok;
});
