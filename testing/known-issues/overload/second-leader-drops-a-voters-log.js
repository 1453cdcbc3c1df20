// Only the leader keeps the log that an absent voter lacks. After a change of leader, that voter must copy the whole graph.
// Right: it catches up from the log. CONTROL=1 keeps the leader.
// Not in CI: it needs quiet cores.
const {
  CONTROL,
  drives,
  leader,
  loadTrucks,
  mustBeReady,
  observe,
  rawWriter,
  run,
  sleep,
  smallCluster,
  starve,
} = require("../lib");

run(async () => {
  const {
    nodes,
    lead,
    others: [away, next],
  } = await smallCluster(3);
  await loadTrucks(lead);
  const writer = await rawWriter([lead], (i) => drives(i, 200));
  const before = (await next.metrics()).checkpoints_total;
  await away.stop("SIGTERM");
  // Checkpoints are put off for a while after a voter has gone.
  await sleep(16000);
  const setShare = starve(next, 0.15);
  writer.inFlight = 20;
  const hasDroppedLog = ({ metrics }) => metrics[next.i].checkpoints_total >= before + 2;
  if (!hasDroppedLog((await observe(80, { writer, nodes }, hasDroppedLog)).at(-1)))
    throw Error("too few checkpoints");
  writer.inFlight = 0;
  setShare(1);
  await sleep(3000);
  if (!CONTROL) {
    await lead.stop("SIGTERM");
    await mustBeReady(lead.start(), next);
    if ((await leader(nodes)) === lead) throw Error("the same voter leads again");
  }
  await mustBeReady(away.start());
  return !away.said().includes("Too far behind for the log");
});
