// Adding a LIMIT makes a query fail. A ranking whose later condition leaves fewer rows than the limit scans its label again and
// again, each time for twice as many candidates, and all the scans count against one limit of work.
// Good: the query gives with LIMIT 10 the nine rows that it gives with no LIMIT. CONTROL=1 asks for LIMIT 9.
// Depends on timing.
const { E, log, ri, cluster, connect, run, now } = require("../lib/harness");
run(async () => {
  const N = E("N", 1500000);
  await cluster({ java: "-Xmx1g -XX:ActiveProcessorCount=4" });
  const c = await connect();
  // Nine orders are over the threshold.
  await c.load(N, (i) => ({
    put: ["Order", i],
    set: i < 9 ? { price: 5000 + i, qty: 100 } : { price: 1 + ri(1000), qty: 1 + ri(10) },
  }));
  const query =
    "MATCH (o:Order) WITH o, o.price * o.qty AS total WHERE total > 100000 RETURN o.id, total ORDER BY total DESC";
  const read = async (text) => {
    const t = now();
    const r = await c.read(text, {});
    log(
      `${text.slice(query.length) || " no LIMIT"}: ${r.code ?? `${r.length} rows`} in ${Math.round(now() - t)} ms`,
      r.message ?? "",
    );
    return r;
  };
  const all = await read(query);
  if (all.length !== 9) throw Error("the query fails with no LIMIT");
  let failed = 0;
  for (let i = 0; i < 3; i++)
    failed +=
      JSON.stringify(await read(`${query} LIMIT ${E("CONTROL") ? 9 : 10}`)) !== JSON.stringify(all);
  log(`${failed} of 3 reads failed`);
  return failed === 0;
});
