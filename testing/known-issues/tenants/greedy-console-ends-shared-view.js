// A view that many consoles share is charged to the one that opened it first. When that console's other groups fill the node, the small shared
// view is stopped with them, and so the group of another tenant, who holds next to nothing, ends with `overloaded`.
// Good: Bob keeps his one group. CONTROL=1 lets Bob open the shared query first.
// Depends on timing.
const A = require("../lib/tenants");
A.run(async () => {
  const [node] = await A.cluster();
  await A.define(node, {
    mine: { query: "MATCH (l:Load {carrier: $auth.carrier}) RETURN l.id, l.note, l.due - $now" },
    board: { query: "MATCH (n:Notice) RETURN n.id, n.text" },
  });
  const [ann, bob, writer] = await Promise.all(
    [
      A.token("console", "ann", { carrier: "bolt" }),
      A.token("console", "bob", { carrier: "acme" }),
      A.token("write"),
    ].map((t) => A.connect(node, t)),
  );
  let annLost = 0;
  let bobLost;
  ann.on = (m) => (annLost += m.op === "error");
  bob.on = (m) => {
    if (m.op === "error") bobLost = m;
  };
  for (const c of A.CONTROL ? [bob, ann] : [ann, bob])
    await c.ask({ op: "subscribe", members: { m: { name: "board" } } });
  for (let i = 0; i < 4000; i += 100)
    await Promise.all(
      Array.from({ length: 100 }, (_, j) =>
        ann.ask({ op: "subscribe", members: { m: { name: "mine", params: { now: i + j } } } }),
      ),
    );
  for (let i = 0; i < 190 && !bobLost; i++, await A.sleep(100)) {
    const notice = i >= 100 ? [{ put: ["Notice", i], set: { text: "y".repeat(1100) } }] : [];
    await writer.must([
      { put: ["Load", i], set: { carrier: "bolt", due: 5, note: "x".repeat(500) } },
      ...notice,
    ]);
  }
  await A.sleep(1000);
  A.log({ annLost, bobLost: bobLost ?? "nothing" });
  return !bobLost;
});
