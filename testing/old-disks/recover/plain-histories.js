// No disk is ever put back. A voter is removed and runs as a replica, and is later stopped. The cluster is recovered from another replica's folder,
// runs on, and is recovered again. Every node writes checkpoints in between, so the old files have no digest in common with the new.
// Good: `recover` chooses by itself both times, and every commit is served.
// Its scene depends on timing.
const fs = require("node:fs");
const { cli, keptIn, log, run, startNode } = require("../../known-issues/lib");
const { payments, up, write, writeBulk } = require("../lib/steps");

async function untilCheckpoints(ns) {
  const written = (n) => n.said().split("Wrote a checkpoint").length;
  const before = ns.map(written);
  while (ns.some((n, i) => written(n) < before[i] + 2)) await writeBulk(ns[0], 10, 1);
}
async function recover(ns) {
  await Promise.all(ns.map((n) => n.stop("SIGTERM")));
  const r = await cli("recover", "--data", ...ns.map((n) => n.data));
  log("kept:", ns.flatMap(keptIn), `exit ${r.rc}: ${r.text}`);
  return r.rc === 0;
}

run(async () => {
  const [a, b, removed] = [0, 1, 2].map((i) => startNode(i, [0, 1, 2]));
  const replica = startNode(3, [0, 1]);
  await write(a, "Payment", 50);
  await untilCheckpoints([a, removed]);
  const removal = await cli("voters", "remove", removed.at, "--url", a.url);
  if (removal.rc) throw Error(removal.text);
  await removed.stop("SIGTERM");
  await up(removed.start([0, 1]));
  await untilCheckpoints([a, removed]);
  await removed.stop("SIGTERM");
  await untilCheckpoints([a, replica]);
  await payments(replica);
  await Promise.all([a, b].map((n) => n.stop()));
  const choseFirst = await recover([replica, removed]);
  if (!choseFirst) await recover([replica]);

  for (const n of [a, b]) fs.rmSync(n.data, { recursive: true });
  const voters = [replica, a, b].map((n) => n.start([0, 1, 3]));
  await untilCheckpoints(voters);
  const served = await payments(a);
  return (await recover(voters)) && choseFirst && served === 50;
});
