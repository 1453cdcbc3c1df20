// With no writes at all, a read that ranks the far ends of a large hub succeeds at first, and from then on spins for seconds and is refused with
// too_expensive. The hub's copy is larger than the room for copies (a sixteenth of the heap), so it is dropped every tenth of a second while it is
// being made, and the read makes it again for ever.
// Good: every read is served.
// CONTROL=1 spreads the same edges over eight hubs.
// Depends on timing.
const { E, log, ri, cluster, connect, run, now } = require("../lib/harness");
run(async () => {
  await cluster({ java: "-Xmx512m -XX:ActiveProcessorCount=4", args: ["--graph-mib", "1024"] });
  const c = await connect();
  const hubs = E("CONTROL") ? 8 : 1;
  let refused = 0;
  await c.load(8, (i) => ({ put: ["Shop", i] }));
  await c.load(
    3200000,
    (i) => [
      { put: ["Order", i], set: { price: ri(1e6) } },
      { link: [["Order", i], "AT", ["Shop", i % hubs]] },
    ],
    5000,
  );
  for (let i = 1; i <= 5; i++) {
    const t = now();
    const rows = await c.read(
      "MATCH (:Shop {id: 0})<-[:AT]-(o:Order) RETURN o.id ORDER BY o.price DESC LIMIT 3",
    );
    refused += rows.code ? 1 : 0;
    log(`read ${i}, ${Math.round(now() - t)} ms:`, rows.code ?? rows);
  }
  log(`${refused} of 5 reads were refused`);
  return refused === 0;
});
