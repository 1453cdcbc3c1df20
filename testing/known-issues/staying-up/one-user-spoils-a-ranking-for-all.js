// "The ten cheapest products that my store stocks" takes milliseconds for every store but a new one, which stocks nothing yet.
// Each time that somebody asks for the new store, the node raises a hint, kept with the plan, of how many candidates such a query
// needs. After a few such reads, which all succeed, every store's view starts with most of the label, and ends with too_expensive.
// The hint falls only after a success, by 5%, so no client of the node can watch that query again.
// Good: the other stores' subscriptions succeed as they did before. CONTROL=1 leaves out the new store's reads.
// Depends on timing.
const { E, log, ri, cluster, connect, run, sleep, now } = require("../lib/harness");
run(async () => {
  const N = E("N", 600000);
  const STORES = 4;
  await cluster({ java: `-Xmx${E("HEAP", "1g")} -XX:ActiveProcessorCount=4` });
  const c = await connect();
  const stranger = await connect();
  await c.load(STORES + 1, (i) => ({ put: ["Store", i] }));
  await c.load(N, (i) => [
    { put: ["Product", i], set: { price: 1 + ri(1000000) } },
    { link: [["Store", i % STORES], "STOCKS", ["Product", i]] },
  ]);
  const query =
    "MATCH (p:Product) WHERE EXISTS { (:Store {id: $store})-[:STOCKS]->(p) } RETURN p.id, p.price ORDER BY p.price LIMIT 10";
  let limitOfNext = 0;
  const askAll = async (when) => {
    let failed = 0;
    let message = "";
    const start = now();
    for (let store = 0; store < STORES; store++) {
      const g = await c.watch(query.replace("LIMIT 10", `LIMIT ${10 + limitOfNext}`), { store })
        .ready;
      if (g.error) {
        failed++;
        message = `${g.error.code}, ${g.error.message}`;
      }
      g.close();
    }
    limitOfNext++; // so that no view is left over from the time before
    log(
      `${when}: ${failed} of ${STORES} subscriptions failed, in ${Math.round(now() - start)} ms`,
      message,
    );
    return failed;
  };
  if (await askAll("at first")) throw Error("the query fails from the start");
  const answers = [];
  for (let i = 0; i < (E("CONTROL") ? 0 : E("TRIES", 5)); i++)
    answers.push(await stranger.read(query, { store: STORES }).then((r) => r.code ?? "ok"));
  log("another client reads it for the new store:", answers.join(" "));
  stranger.ws.close();
  await askAll("straight afterwards");
  await sleep(E("WAIT", 20) * 1000);
  const failed = await askAll(`${E("WAIT", 20)} s later`);
  log(`${failed} of ${STORES} subscriptions still fail`);
  return failed === 0;
});
