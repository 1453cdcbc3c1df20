// Two followers may start no further thread, as at a container's limit on tasks, and their leader is killed.
// Good: they elect a leader. CONTROL=1 sets no limit. PAUSE=1 only pauses the leader, and kills it once the limit is lifted. It needs root, setpriv and prlimit.
// Not in CI: it takes over a minute.
const cp = require("node:child_process");
const {
  cluster,
  codeOf,
  commit,
  CONTROL,
  fate,
  jvm,
  leader,
  log,
  mustBeReady,
  mustCommit,
  PORT,
  run,
  setting,
  sleep,
  until,
  within,
} = require("../lib");

run(async () => {
  const uid = 60000 + (PORT % 5000);
  const as = `setpriv --reuid ${uid} --regid ${uid} --clear-groups`;
  const nodes = await cluster({
    voters: 3,
    launcher: setting("LAUNCHER"),
    shell: `chmod 777 .; set -- ${as} "$@"`,
    java: `${jvm("512m", 2)} -Djava.io.tmpdir=.`,
  });
  for (const n of nodes) await mustCommit(n, [{ put: ["A", n.i] }]);
  await sleep(8000);
  const first = await leader(nodes);
  const limit = (count) => {
    for (const n of nodes)
      if (n !== first && n.up && !CONTROL)
        cp.execSync(`${as} prlimit --pid ${n.p.pid} --nproc=${count}:`);
  };
  limit(1);
  first.signal(setting("PAUSE") ? "SIGSTOP" : "SIGKILL");
  await sleep(5000);
  first.signal("SIGCONT");
  limit(4096);
  if (setting("PAUSE")) {
    await mustBeReady(nodes);
    for (const n of nodes) await mustCommit(n, [{ put: ["B", n.i] }]);
    await sleep(5000);
    log("the limit is gone, and all three take commits; killing the leader");
    await (await leader(nodes)).stop();
  }
  const left = nodes.filter((n) => n.up);
  const commits = async (n) => codeOf(await within(3, commit(n, [{ put: ["C", 1] }]))) === "ok";
  const ok = await until(async () => left.length && (await commits(left[0])), 45000);
  for (const n of nodes) {
    log(
      n.i,
      fate(n),
      (await n.status())?.role ?? "no status",
      n.linesWith(/Failed to start.*JRaft/),
    );
    if (ok || !n.up) continue;
    log(
      "  healthz",
      await fetch(`${n.url}/healthz`, { signal: AbortSignal.timeout(3000) }).then(
        (r) => r.status,
        () => "none",
      ),
    );
    n.signal("SIGQUIT");
    await sleep(1500);
    log(
      n
        .said()
        .split("\n\n")
        .filter((stack) => /HashedWheelTimer.start\(/.test(stack))
        .join("\n")
        .slice(0, 2500),
    );
  }
  return ok;
});
