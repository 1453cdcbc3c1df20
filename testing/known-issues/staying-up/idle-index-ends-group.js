// A node drops an index that nothing has used for ten minutes, though a running view still looks vertices up by it. At the next
// commit the view scans the whole label once for each new row, and its group is ended with too_expensive, which clients take
// as final. Here a console watches the open orders with their customers, all is quiet, and then one commit adds 200 orders.
// Good: the group goes on, and equals a read at its revision.
// By default other queries need the index's place, which takes seconds. IDLE=1 just waits ten minutes. CONTROL=1 does neither.
// Depends on timing.
const { E, log, cluster, connect, run, sleep, now } = require("../lib/harness");
run(async () => {
  const N = E("N", 200000);
  const order = (i) => ({
    put: ["Order", i],
    set: { email: `customer${(i * 7919) % N}@example.com` },
  });
  await cluster({ java: "-Xmx1g -XX:ActiveProcessorCount=4" });
  const c = await connect();
  await c.load(N, (i) => ({
    put: ["Customer", i],
    set: { email: `customer${i}@example.com`, name: `name ${i}` },
  }));
  await c.load(10, order);
  const query = "MATCH (o:Order) MATCH (c:Customer {email: o.email}) RETURN o.id, c.name";
  const g = await c.watch(query, {}).ready;
  if (g.error) throw Error(g.error.message);
  if (E("IDLE")) await sleep(610000);
  else if (!E("CONTROL")) {
    await c.must([
      {
        put: ["Setting", 1],
        set: Object.fromEntries(Array.from({ length: 256 }, (_, i) => [`p${i}`, i])),
      },
    ]);
    await sleep(6000);
    for (let i = 0; i < 256; i++) await c.read(`MATCH (s:Setting {p${i}: 0}) RETURN s.id`, {});
    await sleep(6000);
  }
  const { revision } = await c.must(Array.from({ length: 200 }, (_, i) => order(10 + i)));
  const start = now();
  c.send({ op: "sync", id: g.id, min: revision });
  while (now() - start < 90000 && g.revision < revision && !g.error) await sleep(10);
  log(
    `after ${Math.round(now() - start)} ms the group`,
    g.error ? `was ended: ${g.error.code}, ${g.error.message}` : `has ${g.rows.m.length} rows`,
  );
  const t = now();
  const rows = await c.read(query, {});
  log(`a fresh read gave ${rows.code ?? `${rows.length} rows`} in ${Math.round(now() - t)} ms`);
  log(`${g.error ? 1 : 0} of 1 groups was ended`);
  return !g.error && g.revision >= revision && JSON.stringify(g.rows.m) === JSON.stringify(rows);
});
