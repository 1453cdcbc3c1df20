// A newcomer that is too small for the graph, or of release 0.7.0, stalls for about as long as the leader waits for its answer.
// Good: it is never added. Without the stall it is refused for what it lacks, and a fit one is then added.
const { createServer, connect } = require("node:net");
const {
  run,
  log,
  sleep,
  cleanups,
  PORT,
  dir,
  at,
  node,
  cli,
  until,
  growingLauncher,
  up,
  addVoter,
} = require("../lib/steps");
run(async () => {
  const [first] = [0, 1, 2].map((i) => node(i, [0, 1, 2]));
  const c = await up(first);
  await c.load(10000, (i) => [{ put: ["Truck", i], set: { note: "x".repeat(200) } }]);
  // The command first asks --url for the status. This relay only tells when it does.
  let onAsked;
  const relay = createServer((near) => {
    const far = connect(first.port, "127.0.0.1");
    for (const socket of [near, far]) socket.on("error", () => {});
    near.pipe(far).pipe(near);
    far.once("data", () => onAsked());
  }).listen(PORT + 30, "127.0.0.1");
  cleanups.push(() => relay.close());

  const list = [0, 1, 2, 3];
  const unfit = [
    ["is too small", ["--graph-mib", "1"], undefined],
    ["older release", [], growingLauncher()],
  ];
  for (const [reason, args, launcher] of unfit) {
    const n = node(3, list, `${dir()}/${reason}`, args, launcher);
    await until(() => /not one of the voters/.test(n.said()), 60000, "the newcomer");
    for (const stallMs of [0, 2450, 2600, 2750, 2900, 3050, 3200, 3350, 3500]) {
      n.p.kill("SIGSTOP");
      const resumed = new Promise((asked) => {
        onAsked = asked;
      })
        .then(() => sleep(stallMs))
        .then(() => n.p.kill("SIGCONT"));
      const r = await cli("voters", "add", at(3), "--url", `http://127.0.0.1:${PORT + 30}`);
      log(`after ${stallMs} ms, exit ${r.rc}: ${r.text}`);
      await resumed;
      await sleep(1000);
      if (!r.rc || (await first.status()).voters.length > 3) return false;
      if (stallMs === 0 && !r.text.includes(reason)) return false;
    }
    await n.stop();
  }
  await addVoter(node(3, list), first);
  return true;
});
