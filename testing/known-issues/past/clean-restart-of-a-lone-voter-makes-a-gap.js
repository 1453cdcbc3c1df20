// A busy lone voter writes a checkpoint as it stops, and so starts with no recent commits. An archive that was half a second behind gets a gap.
// Right: it has none. CONTROL=1 holds the writes back before each stop.
// Not in CI: it may need ten restarts, and minutes.
const crypto = require("node:crypto");
const {
  CONTROL,
  cluster,
  connect,
  http,
  list,
  mustBeReady,
  mustRun,
  optionsFor,
  run,
  sleep,
  startArchive,
} = require("../lib");

run(async () => {
  const [n] = await cluster();
  const doc = (i) => ({ put: ["Doc", i], set: { text: crypto.randomBytes(5000).toString("hex") } });
  await (await connect()).load(16000, doc, 100);
  // This only makes the voter write a whole checkpoint.
  await mustRun("purge", ...optionsFor(n));
  const archive = await startArchive(...optionsFor(n));
  const body = { do: list(10000, (i) => ({ put: ["Truck", i % 50], add: { km: 1 } })) };
  let isHeld = false;
  list(2, async () => {
    for (;;) await (isHeld ? sleep(50) : http(n, "/v1/commit", body).catch(() => sleep(100)));
  });
  for (let round = 0; round < 10 && !archive.said().includes("GAP"); round++) {
    await sleep(8000 + 1000 * round);
    isHeld = CONTROL;
    await sleep(3000);
    await n.stop("SIGTERM");
    isHeld = false;
    await mustBeReady(n.start());
    await sleep(5000);
  }
  return !archive.said().includes("GAP");
});
