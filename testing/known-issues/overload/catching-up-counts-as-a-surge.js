// Commits come at a steady rate through a replica, which is paused for a few seconds. The leader takes its backlog for a surge, and refuses some.
// Right: next to none is refused. CONTROL=1 pauses no node.
// Not in CI: it needs quiet cores, and strikes only now and then.
const {
  CONTROL,
  drivesByStatement,
  loadTrucks,
  log,
  rawWriter,
  run,
  sleep,
  smallCluster,
} = require("../lib");

run(async () => {
  const {
    lead,
    others: [replica],
  } = await smallCluster(1, 1);
  await loadTrucks(lead);
  const writer = await rawWriter([replica], drivesByStatement, 8);
  writer.rate = 0.55 * (await writer.capacity(400));
  await sleep(24000);
  writer.take();
  for (let pause = 1; pause <= 18; pause++) {
    if (!CONTROL) replica.signal("SIGSTOP");
    await sleep(2300);
    replica.signal("SIGCONT");
    await sleep(pause % 3 ? 100 : 11000);
  }
  const { refused } = writer.take();
  log(`at ${Math.round(writer.rate)} commits a second, ${refused} were refused`);
  return refused < writer.rate / 10;
});
