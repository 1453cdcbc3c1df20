// A slow replica has missed a busy spell, and replays all of it. An equally slow one on an empty folder takes a copy, and is ready long before.
// Right: the first needs at most twice as long, and 15 s. CONTROL=1 has no busy spell.
// Not in CI: it needs quiet cores.
const {
  CONTROL,
  drives,
  loadTrucks,
  log,
  now,
  rawWriter,
  ready,
  run,
  sleep,
  smallCluster,
  startNode,
  starve,
  until,
} = require("../lib");

run(async () => {
  const {
    lead,
    others: [old],
    settings,
  } = await smallCluster(1, 1, "1600m");
  await loadTrucks(lead);
  const writer = await rawWriter([lead], (i) => drives(i, 200));
  await sleep(2000);
  await old.stop("SIGTERM");
  writer.inFlight = CONTROL ? 0 : 100;
  await until(
    async () => CONTROL || (await lead.metrics()).feed_ring_bytes > 130 << 20,
    200000,
    "the busy spell",
  );
  Object.assign(writer, { inFlight: 0, rate: 20 });

  const began = now();
  const [oldMs, emptyMs] = await Promise.all(
    [old.start(), startNode(2, [0], settings)].map(async (n) => {
      await until(() => n.status(), 60000, "the replica to start");
      starve(n, 0.1);
      await ready(n, 200000);
      return Math.round(now() - began);
    }),
  );
  log(`the restarted replica needed ${oldMs} ms, and the empty one ${emptyMs} ms`);
  return oldMs <= 2 * emptyMs + 15000;
});
