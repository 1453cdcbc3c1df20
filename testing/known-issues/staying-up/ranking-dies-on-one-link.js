// "The ten cheapest products of the categories that I follow, each with its number of reviews" takes milliseconds to read or to
// subscribe to, however large the categories are. But a user who is watching it, and then follows one large category, has the
// whole group ended with too_expensive, which clients take as final: the view sends every product through all later steps.
// Good: the group goes on, and equals a read at its revision.
// CONTROL=1 follows the category just before subscribing.
// Depends on timing.
const { E, log, ri, cluster, connect, exact, run, sleep, now } = require("../lib/harness");
run(async () => {
  const N = E("N", 600000);
  await cluster({ java: `-Xmx${E("HEAP", "1g")} -XX:ActiveProcessorCount=4` });
  const c = await connect();
  await c.must([
    { put: ["User", 1] },
    { put: ["Category", "small"] },
    { put: ["Category", "large"] },
    { link: [["User", 1], "FOLLOWS", ["Category", "small"]] },
  ]);
  await c.load(N, (i) => [
    { put: ["Product", i], set: { price: 1 + ri(1000000), name: `product number ${i}` } },
    { link: [["Product", i], "IN", ["Category", i < 20 ? "small" : "large"]] },
  ]);
  await c.load(2000, (i) => [
    { put: ["Review", i] },
    { link: [["Review", i], "OF", ["Product", ri(N)]] },
  ]);
  const query = `MATCH (:User {id: 1})-[:FOLLOWS]->(:Category)<-[:IN]-(p:Product)
    RETURN p.name AS name, p.price AS price, COUNT { (p)<-[:OF]-(:Review) } AS reviews ORDER BY price LIMIT 10`;
  const follow = () => c.must([{ link: [["User", 1], "FOLLOWS", ["Category", "large"]] }]);
  if (E("CONTROL")) await follow();
  const g = await c.watch(query, {}).ready;
  if (g.error) throw Error(g.error.message);
  const { revision } = await follow();
  const start = now();
  c.send({ op: "sync", id: g.id, min: revision });
  while (now() - start < 60000 && g.revision < revision && !g.error) await sleep(10);
  log(
    `after ${Math.round(now() - start)} ms the group`,
    g.error ? `was ended: ${g.error.code}, ${g.error.message}` : `is at revision ${g.revision}`,
  );
  let t = now();
  const rows = await c.read(query, {}, { at: revision });
  log(`a read at that revision gave ${rows.length} rows in ${Math.round(now() - t)} ms`);
  t = now();
  const again = await c.watch(query, {}).ready;
  log(`a new subscription gave ${again.rows?.m.length} rows in ${Math.round(now() - t)} ms`);
  log(`${g.error ? 1 : 0} of 1 groups was ended`);
  return !g.error && g.revision >= revision && (await exact(c, g)) === true;
});
