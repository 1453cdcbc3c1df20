// Changing one property of one vertex ends a group with too_expensive ("one row takes more than ... steps; use shorter lists"),
// though the query is cheap to read and to subscribe to before and after. The view walks back along all the edges of the
// changed vertex in one slice, and a slice may take only so much work. Here the open orders are counted by their depot's name.
// Good: the group goes on, and equals a read. CONTROL=1 renames the depot before subscribing. N grows with HEAP.
// Depends on timing.
const { E, log, cluster, connect, exact, run, sleep, now } = require("../lib/harness");
run(async () => {
  await cluster({ java: `-Xmx${E("HEAP", "512m")} -XX:ActiveProcessorCount=4` });
  const c = await connect();
  const rename = () => c.must([{ put: ["Depot", 0], set: { name: "Central" } }]);
  await c.load(5000, (i) => ({ put: ["Depot", i], set: { name: `depot ${i}` } }));
  await c.load(E("N", 1100000), (i) => [
    { put: ["Order", i], set: { status: i % 7 ? "done" : "open" } },
    { link: [["Order", i], "AT", ["Depot", 0]] },
  ]);
  const query =
    "MATCH (o:Order {status: 'open'}) MATCH (o)-[:AT]->(d:Depot) RETURN d.name, count(o)";
  if (E("CONTROL")) await rename();
  const g = await c.watch(query, {}).ready;
  if (g.error) throw Error(g.error.message);
  const { revision } = await rename();
  c.send({ op: "sync", id: g.id, min: revision });
  for (const end = now() + 60000; now() < end && g.revision < revision && !g.error; )
    await sleep(10);
  log("the group", g.error ? `was ended: ${g.error.code}, ${g.error.message}` : g.rows.m);
  const again = await c.watch(query, {}).ready;
  log("a new subscription:", again.error?.code ?? again.rows.m);
  log(`${g.error ? 1 : 0} of 1 groups was ended`);
  return !g.error && g.revision >= revision && (await exact(c, g)) === true;
});
