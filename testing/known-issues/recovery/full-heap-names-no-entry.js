// Needs root. A commit at feature level 2 runs every voter out of heap, also once they are upgraded. The manual says that each then logs
// `Cannot apply log entry N`, and that the proof which `set-aside` needs survives a restart of the machine. But the launcher's
// ExitOnOutOfMemoryError ends the process before it logs the entry or seals the proof. The reboot is a new boot id, seen only by these processes.
// Good: each voter names the entry, it is set aside, and the voters are ready. CONTROL=1 leaves out the reboot.
// Not in CI: RELEASED_LAUNCHER must be the launcher of release 0.3.0.
const {
  E,
  log,
  ready,
  connect,
  cluster,
  run,
  fs,
  cp,
  sleep,
  folder,
  LAUNCHER,
} = require("../lib/harness");
run(async () => {
  const REBOOT = "mount --bind boot_id /proc/sys/kernel/random/boot_id";
  const ns = await cluster({
    voters: 3,
    java: "-Xmx256m",
    shell: `[ -f upgraded ] || set -- "$RELEASED_LAUNCHER" "\${@:2}"
[ -f boot_id ] && exec unshare -m bash -c '${REBOOT}; exec "$@"' - "$@"`,
  });
  const c = await connect();
  await c.must([{ put: ["Truck", "first"] }]);
  c.commit([
    {
      cypher:
        "UNWIND $ids AS id WITH id, [o IN $ids | {peer: o}] AS peers MERGE (t:Truck {id: id}) SET t.peers = size(peers)",
      params: { ids: [...Array(90000).keys()] },
    },
  ]);
  const allDie = async () => {
    for (let i = 0; i < 160 && ns.some((n) => n.up); i++) await sleep(250);
    return ns.every((n) => !n.up);
  };
  if (!(await allDie())) {
    log("the commit did not halt every voter");
    return true;
  }
  fs.writeFileSync(`${folder()}/upgraded`, "");
  for (const n of ns) n.start();
  await allDie();
  const named = ns.filter((n) => /Cannot apply/.test(fs.readFileSync(n.log, "utf8"))).length;
  log('voters that logged "Cannot apply log entry":', named);
  if (!E("CONTROL", 0))
    fs.writeFileSync(`${folder()}/boot_id`, `${require("node:crypto").randomUUID()}\n`);
  for (const n of ns) n.start(); // as a service manager does at boot
  await allDie();
  await Promise.all(ns.map((n) => n.stop()));
  const command = (...args) => {
    const r = cp.spawnSync(
      "unshare",
      [
        "-m",
        "bash",
        "-c",
        `[ -f boot_id ] && ${REBOOT}; exec "$@"`,
        "-",
        LAUNCHER,
        "set-aside",
        ...args,
      ],
      { cwd: folder(), encoding: "utf8" },
    );
    log(`exit ${r.status}:`, (r.stdout + r.stderr).split("\n")[0]);
    return r.stdout;
  };
  const entry = Math.max(
    ...ns.map((n) => +(/not applied is (\d+)/.exec(command("--data", n.data))?.[1] ?? 0)),
  );
  if (entry) for (const n of ns) command("--data", n.data, "--entry", `${entry}`);
  for (const n of ns) n.start();
  await Promise.all(ns.map((n) => ready(n, 30000)));
  await sleep(5000);
  const up = await Promise.all(ns.map((n) => ready(n, 2000)));
  log(`voters that are ready again: ${up.filter(Boolean).length} of 3`);
  return named === 3 && up.every(Boolean);
});
