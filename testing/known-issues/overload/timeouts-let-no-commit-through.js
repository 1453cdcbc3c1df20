// Clients with a timeout of 3 s offer more than the cluster can take. Each commit waits until it has been given up, and is then applied.
// Right: a quarter of the capacity still succeeds. CONTROL=1 has no surge.
// Not in CI: it needs quiet cores.
const {
  CONTROL,
  drives,
  jsClient,
  lately,
  list,
  loadTrucks,
  observe,
  pacedWriter,
  run,
  sleep,
  smallCluster,
  starve,
} = require("../lib");

run(async () => {
  const { nodes, lead } = await smallCluster(1);
  await loadTrucks(lead);
  const { connect: open } = await jsClient();
  const clients = list(20, () => open(lead.url, { timeoutMs: 3000 }));
  const writer = pacedWriter((i) =>
    clients[i % 20].commit({ do: drives(i, 60) }).then(
      () => undefined,
      ({ code }) => code,
    ),
  );
  await writer.capacity(200);
  starve(lead, 0.05);
  const most = await writer.capacity(400);
  writer.rate = 0.3 * most;
  await sleep(12000);
  if (!CONTROL) writer.rate = 1.7 * most;
  return lately(await observe(36, { writer, nodes }), "perSecond") > 0.25 * most;
});
