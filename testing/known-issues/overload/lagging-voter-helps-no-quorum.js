// A slow voter has fallen behind, and the leader is killed. The slow one takes the log only as fast as it applies it, so commits wait.
// Right: they go on within 5 s. CONTROL=1 gives it no backlog.
// Not in CI: it needs quiet cores.
const {
  CONTROL,
  commit,
  drives,
  loadTrucks,
  log,
  now,
  observe,
  rawWriter,
  run,
  sleep,
  smallCluster,
  starve,
  until,
} = require("../lib");

run(async () => {
  const {
    nodes,
    lead,
    others: [slow, well],
  } = await smallCluster(3);
  await loadTrucks(lead);
  const text = "page ".repeat(2000);
  const writer = await rawWriter([lead], (i) => [
    ...drives(i, 200),
    { put: ["Scan", i % 7], set: { text: i + text } },
  ]);
  await writer.capacity(100);
  await sleep(2000);
  starve(slow, 0.04);
  if (!CONTROL) {
    writer.inFlight = 100;
    const isFarBehind = ({ metrics }) => metrics[lead.i].revision - metrics[slow.i].revision > 7000;
    if (!isFarBehind((await observe(110, { writer, nodes }, isFarBehind)).at(-1)))
      throw Error("the voter kept up");
    writer.inFlight = 0;
  }
  await sleep(1000);
  await lead.stop();
  const killedAt = now();
  await until(async () => !(await commit(well, [{ put: ["Probe", 0] }])).code, 90000);
  log(`commits paused for ${Math.round(now() - killedAt)} ms`);
  return now() - killedAt < 5000;
});
