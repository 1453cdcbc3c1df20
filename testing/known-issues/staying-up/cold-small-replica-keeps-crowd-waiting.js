// A one-core replica that has just started gets 1,000 consoles under 30,000 commits a second, while another program takes part of its core.
// They then wait for tens of seconds, probably because applying and compiling leave first evaluations no time.
// Good: all have a snapshot within 10 s. CONTROL=1 leaves out the other program, and sends 1,000 commits a second.
// Not in CI: it takes minutes, and needs a core of its own.
const { E, sleep, log, ready, run, now, cleanups, LAUNCHER, fs, cp } = require("../lib/harness");
const { node, dir } = require("../lib/operator");
const { cli } = require("../lib/nodes");
const { js, until } = require("../lib/clients");

function background(command, ...args) {
  const child = cp.spawn(command, args, { stdio: ["ignore", "ignore", "inherit"] });
  cleanups.push(() => child.kill("SIGKILL"));
  return child;
}

run(async () => {
  const { connect } = await js();
  const core = /Cpus_allowed_list:.*?(\d+)\n/.exec(fs.readFileSync("/proc/self/status", "utf8"))[1];
  const workload = `${dir()}/workload`;
  const voter = node(0, [0]);
  await cli(
    "workload",
    "freight",
    "--edges=1000000",
    "--consoles=1000",
    "--commits=1000000",
    `--out=${workload}`,
  );
  const groups = fs.readFileSync(`${workload}/groups.jsonl`, "utf8").trim().split("\n");
  fs.writeFileSync(`${workload}/groups.jsonl`, "");
  if (!(await ready(voter))) throw Error(voter.tail());
  const bench = ["bench", `--workload=${workload}`, `--url=${voter.url}`];
  const loaded = await cli(...bench, "--load-only");
  if (loaded.rc) throw Error(loaded.text);

  const pinned = `${dir()}/pinned`;
  fs.writeFileSync(pinned, `#!/bin/sh\nexec taskset -c ${core} "${LAUNCHER}" "$@"\n`, {
    mode: 0o755,
  });
  const replica = node(1, [0], undefined, [], pinned);
  if (!(await ready(replica))) throw Error(replica.tail());
  if (!E("CONTROL")) background("taskset", "-c", core, "sh", "-c", "while :; do :; done");
  const load = background(
    LAUNCHER,
    ...bench,
    "--skip-load",
    `--rate=${E("CONTROL") ? 1000 : 30000}`,
  );
  await sleep(3000);

  const start = now();
  const watched = groups
    .map((line) => JSON.parse(line))
    .filter(({ tag }) => tag !== "expensive")
    .map(({ members }) => connect(replica.url, { followHints: false }).watch(members, () => {}));
  const isServed = await until(() => watched.every((group) => group.state), 25000);
  log(
    watched.filter((group) => !group.state).length,
    "consoles wait after",
    Math.round(now() - start),
    "ms",
  );
  if (load.exitCode) throw Error("the load failed");
  return isServed && now() - start < 10000;
});
