// A newcomer that is too small for the graph, or of the last release, stalls for about as long as the leader waits for its answer.
// Good: it is never added. Without the stall it is refused for what it lacks, and a fit one is then added.
// Its scene depends on timing.
const {
  addVoter,
  cli,
  dir,
  log,
  proxy,
  release,
  run,
  sleep,
  startNode,
  until,
} = require("../../known-issues/lib");
const { up } = require("../lib/steps");

run(async () => {
  const [first] = [0, 1, 2].map((i) => startNode(i, [0, 1, 2]));
  const c = await up(first);
  await c.load(10000, (i) => [{ put: ["Truck", i], set: { note: "x".repeat(200) } }]);
  // The command first asks --url for the status. This relay only tells when it does.
  const relay = proxy(first.port);

  const list = [0, 1, 2, 3];
  const unfit = [
    ["is too small", ["--graph-mib", "1"], undefined],
    ["older release", [], release("0.9.3")],
  ];
  for (const [reason, args, launcher] of unfit) {
    const n = startNode(3, list, { data: `${dir()}/${reason}`, args, launcher });
    await until(() => /not one of the voters/.test(n.said()), 60000, "the newcomer");
    for (const stallMs of [0, 2450, 2600, 2750, 2900, 3050, 3200, 3350, 3500]) {
      n.signal("SIGSTOP");
      const resumed = new Promise((asked) => {
        relay.onAnswer = asked;
      })
        .then(() => sleep(stallMs))
        .then(() => n.signal("SIGCONT"));
      const r = await cli("voters", "add", n.at, "--url", relay.url);
      log(`after ${stallMs} ms, exit ${r.rc}: ${r.text}`);
      await resumed;
      await sleep(1000);
      if (!r.rc || (await first.status()).voters.length > 3) return false;
      if (stallMs === 0 && !r.text.includes(reason))
        throw Error("it was refused for another reason");
    }
    await n.stop();
  }
  await addVoter(startNode(3, list), first);
  return true;
});
