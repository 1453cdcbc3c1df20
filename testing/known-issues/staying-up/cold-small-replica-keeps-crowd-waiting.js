// A one-core replica that has just started gets 1,000 consoles under 30,000 commits a second, while another program takes part of its core.
// They then wait for tens of seconds, probably because applying and compiling leave first evaluations no time.
// Good: all have a snapshot within 10 s. CONTROL=1 leaves out the other program, and sends 1,000 commits a second.
// Depends on timing.
// Not in CI: it takes a minute, and needs a core of its own.
const cp = require("node:child_process");
const fs = require("node:fs");
const {
  cleanups,
  CONTROL,
  dir,
  jsClient,
  lastCore,
  LAUNCHER,
  log,
  loneVoter,
  mustBeReady,
  mustRun,
  now,
  onLastCore,
  run,
  sleep,
  startNode,
  until,
} = require("../lib");

function background(command, ...args) {
  const child = cp.spawn(command, args, { stdio: ["ignore", "ignore", "inherit"] });
  cleanups.push(() => child.kill("SIGKILL"));
  return child;
}

run(async () => {
  const { connect } = await jsClient();
  const workload = `${dir()}/workload`;
  const voter = await loneVoter("2g");
  const size = ["--edges=1000000", "--consoles=1000", "--commits=1000000"];
  await mustRun("workload", "freight", ...size, `--out=${workload}`);
  const groups = fs.readFileSync(`${workload}/groups.jsonl`, "utf8").trim().split("\n");
  fs.writeFileSync(`${workload}/groups.jsonl`, "");
  const bench = ["bench", `--workload=${workload}`, `--url=${voter.url}`];
  await mustRun(...bench, "--load-only");

  const replica = startNode(1, [0], onLastCore("2g"));
  await mustBeReady(replica);
  if (!CONTROL) background("taskset", "-c", lastCore(), "sh", "-c", "while :; do :; done");
  const load = background(LAUNCHER, ...bench, "--skip-load", `--rate=${CONTROL ? 1000 : 30000}`);
  await sleep(3000);

  const start = now();
  const watched = groups
    .map((line) => JSON.parse(line))
    .filter(({ tag }) => tag !== "expensive")
    .map(({ members }) => connect(replica.url, { followHints: false }).watch(members, () => {}));
  await until(() => watched.every((group) => group.state), 25000);
  const waitedMs = Math.round(now() - start);
  log(`${watched.filter((group) => !group.state).length} consoles wait after ${waitedMs} ms`);
  if (load.exitCode || !replica.up) throw Error("the load or the replica has failed");
  return waitedMs < 10000;
});
