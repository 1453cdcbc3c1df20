// Plain commits come faster than the socket threads can read them. Nothing is refused, and each waits ever longer.
// Right: those that are taken wait under 3 s. CONTROL=1 has no surge.
// Not in CI: it needs quiet cores.
const {
  CONTROL,
  drives,
  lately,
  loadTrucks,
  observe,
  rawWriter,
  run,
  sleep,
  smallCluster,
  starve,
} = require("../lib");

run(async () => {
  const { nodes, lead } = await smallCluster(1, 0, "2g");
  await loadTrucks(lead);
  const writer = await rawWriter(nodes, (i) => drives(i, 100), 16);
  await writer.capacity(200);
  starve(lead, 0.15);
  const most = await writer.capacity(400);
  writer.rate = 0.3 * most;
  await sleep(14000);
  if (!CONTROL) writer.rate = 2 * most;
  return lately(await observe(36, { writer, nodes }), "waitMs") < 3000;
});
