// A console subscribes before the data is there. A name that the graph lacks gets no index, so when one commit then brings the
// customers and their orders, the view scans all customers once for each order, and its group is ended with too_expensive.
// Good: the group goes on, and a read at that revision equals it. CONTROL=1 has one customer there before the console subscribes.
// Depends on timing.
const { E, log, cluster, connect, run, sleep, now } = require("../lib/harness");
run(async () => {
  const N = E("N", 20000);
  const ORDERS = 2000;
  const customer = (i) => ({
    put: ["Customer", i],
    set: { email: `customer${i}@example.com`, name: `name ${i}` },
  });
  await cluster({ java: "-Xmx1g -XX:ActiveProcessorCount=4" });
  const c = await connect();
  if (E("CONTROL")) await c.must([customer(0)]);
  const query = "MATCH (o:Order) MATCH (c:Customer {email: o.email}) RETURN o.id, c.name";
  const g = await c.watch(query, {}).ready;
  await sleep(2000);
  const { revision } = await c.must([
    ...Array.from({ length: N }, (_, i) => customer(i)),
    ...Array.from({ length: ORDERS }, (_, i) => ({
      put: ["Order", i],
      set: { email: `customer${(i * 7919) % N}@example.com` },
    })),
  ]);
  c.send({ op: "sync", id: g.id, min: revision });
  for (const end = now() + 90000; now() < end && g.revision < revision && !g.error; )
    await sleep(10);
  log(
    "the group",
    g.error ? `was ended: ${g.error.code}, ${g.error.message}` : `has ${g.rows.m.length} rows`,
  );
  const start = now();
  const rows = await c.read(query, {}, { at: revision });
  log(
    `a read at that revision gave ${rows.code ?? `${rows.length} rows`} in ${Math.round(now() - start)} ms`,
  );
  log(`${g.error ? 1 : 0} of 1 groups was ended`);
  return !g.error && g.revision >= revision && JSON.stringify(g.rows.m) === JSON.stringify(rows);
});
