// One console's page leaks subscriptions to one named query, on one connection. No limit on groups, or on the memory of their
// requests, knows the subject. So that console takes all there is, and every other tenant's new groups get "overloaded" for as long as it stays.
// PART=memory (the default): each subscription has a list of 200 ids, about 2 KB. Others' one-off reads are refused too.
// PART=count: they have no parameters, and reach --max-groups.
// Good: the console that holds most is refused, and other subjects are served. CONTROL=1 ends each group before the next batch.
// Depends on timing.
const A = require("../lib/tenants");
A.run(async () => {
  const [node] = await A.cluster();
  const byMemory = A.E("PART", "memory") === "memory";
  await A.define(node, {
    mine: { query: "MATCH (l:Load {carrier: $auth.carrier}) RETURN l.id" },
    some: { query: "MATCH (l:Load {carrier: $auth.carrier}) WHERE l.id IN $ids RETURN l.id" },
  });
  await (await A.connect(node, A.token("write"))).must([
    { put: ["Load", 1], set: { carrier: "bolt" } },
    { put: ["Load", 2], set: { carrier: "acme" } },
  ]);
  const ann = await A.connect(node, A.token("console", "ann", { carrier: "bolt" }));
  const ids = (n) => ({
    name: "some",
    params: { ids: Array.from({ length: n }, (_, i) => `load-${i}`) },
  });
  const member = byMemory ? ids(200) : { name: "mine" };
  const start = A.now();
  let held = 0;
  let refusal;
  for (let sent = 0; !refusal && sent < (byMemory ? 20000 : 110000); sent += 500) {
    const answers = await Promise.all(
      Array.from({ length: 500 }, () => ann.ask({ op: "subscribe", members: { m: member } })),
    );
    const open = answers.filter((a) => a.op === "snapshot");
    refusal = answers.find((a) => a.op === "error")?.message;
    if (A.CONTROL) for (const a of open) ann.send({ op: "unsubscribe", id: a.id });
    else held += open.length;
  }
  A.log(
    "ann holds",
    held,
    "groups after",
    Math.round((A.now() - start) / 1000),
    "s:",
    refusal ?? "none was refused",
  );
  await A.sleep(5000);
  const outcomes = [];
  for (let i = 0; i < 10; i++, await A.sleep(1000)) {
    const bob = await A.connect(node, A.token("console", `bob${i}`, { carrier: "acme" }));
    for (const op of ["subscribe", "query"]) {
      const r = await bob.ask({ op, members: { m: member } });
      outcomes.push(`${op}: ${r.code ?? "served"}`);
    }
    bob.ws.terminate();
  }
  A.log("other subjects:", A.count(outcomes));
  return outcomes.every((o) => o.endsWith("served"));
});
