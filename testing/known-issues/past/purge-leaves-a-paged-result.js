// A program reads the first page of a result. A driver is then deleted and purged, but the node gives the name to any reader of a later page.
// Right: the page is refused once the purge has succeeded. CONTROL=1 reads all pages first.
// Depends on timing.
const { CONTROL, abreast, cluster, connect, run } = require("../lib");

run(async () => {
  const [n] = await cluster();
  const c = await connect();
  await c.load(1000, (id) => ({ put: ["Driver", id], set: { name: `driver-${id}` } }));
  const members = { m: { query: "MATCH (d:Driver) RETURN d.name ORDER BY d.id" } };
  const page = (from, at) => c.ask({ op: "query", members, at, page: { from, rows: 500 } });
  const { revision } = await page(0);
  if (CONTROL) await page(500, revision);
  await c.must([{ delete: ["Driver", 900] }]);
  if ((await abreast(n, "purge")).rc !== 0) return true;
  return !JSON.stringify(await page(500, revision)).includes("driver-900");
});
