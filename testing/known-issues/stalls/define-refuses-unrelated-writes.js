// Named writes are under way while a query that none of them uses is defined. They get `behind`. Right: they apply. CONTROL=1 defines nothing.
// Depends on timing.
const { CONTROL, cluster, connect, define, log, pacedWriter, run, sleep } = require("../lib");

run(async () => {
  const [n] = await cluster();
  const c = await connect();
  await c.load(2000, (i) => ({ put: ["Truck", i], set: { km: 0 } }));
  await define(n, { drive: { do: [{ cypher: "MATCH (t:Truck {id: $id}) SET t.km = t.km + 1" }] } });
  let outdated = 0;
  pacedWriter(async (i) => {
    if ((await c.call("drive", { id: i % 2000 })).code === "behind") outdated++;
  }).inFlight = 1000;
  for (let k = 0; k < 5; k++) {
    await sleep(1000);
    if (!CONTROL)
      await define(n, { [`depots${k}`]: { query: "MATCH (d:Depot) RETURN d.id", console: false } });
  }
  await sleep(1000);
  log(`${outdated} writes were refused`);
  return outdated === 0;
});
