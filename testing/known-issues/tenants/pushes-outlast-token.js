// Only a timer and a client's own requests look at a token's expiry, and a push doesn't. So a console gets commits that were made
// up to 0.8 s after its token's exp, which "has no leeway". The times compared are the node's own.
// Good: no push has a revision from after exp. CONTROL=1 stops writing a second before.
// Depends on timing.
const A = require("../lib/tenants");
A.run(async () => {
  const [node] = await A.cluster();
  await A.define(node, { price: { query: "MATCH (p:Price) RETURN p.n" } });
  const writer = await A.connect(node, A.token("write"));
  A.keyOf("console");
  const exp = Math.floor(Date.now() / 1000) + 6;
  const late = Promise.all(
    Array.from({ length: 20 }, async (_, i) => {
      const c = await A.connect(node, A.token("console", `user${i}`, { exp }));
      let last = 0;
      c.on = (m) => {
        if (m.members?.m) last = m.time;
      };
      c.ask({ op: "subscribe", members: { m: { name: "price" } } });
      await new Promise((r) => c.ws.on("close", r));
      return last - exp * 1000;
    }),
  );
  for (let n = 0; Date.now() < (exp + (A.CONTROL ? -1 : 2)) * 1000; n++, await A.sleep(10))
    await writer.must([{ put: ["Price", 1], set: { n } }]);
  const ms = await late;
  A.log({
    consolesThatGotCommitsFromAfterExp: `${ms.filter((m) => m > 0).length} of 20`,
    latestMs: Math.max(...ms),
  });
  return ms.every((m) => m <= 0);
});
