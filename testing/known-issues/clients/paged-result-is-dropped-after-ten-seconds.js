// A reader takes 15 s over a page, while another reads many first pages. The node drops the idle result, though it should hold it for 60 s.
// Right: the next page comes. CONTROL=1 leaves the other reader out.
// Depends on timing.
const { CONTROL, cluster, connect, log, now, run, sleep } = require("../lib");

run(async () => {
  await cluster({ args: ["--history-seconds", "5"] });
  const c = await connect();
  await c.load(1000, (id) => ({ put: ["Load", id] }));
  const page = (query, from, at) =>
    c.ask({ op: "query", members: { m: { query } }, page: { from, rows: 20 }, at });
  const { revision } = await page("MATCH (l:Load) RETURN l.id", 0);
  for (const end = now() + 15000; now() < end; await sleep(10)) {
    await c.commit([{ put: ["Tick", 0], add: { n: 1 } }]);
    if (!CONTROL) await page("MATCH (l:Load) RETURN l", 0);
  }
  const { code } = await page("MATCH (l:Load) RETURN l.id", 20, revision);
  log(`the next page got ${code ?? "rows"}`);
  return !code;
});
