// A document is hidden only by the policy of its second label. A none guard that names the first label needs no mark, yet sees it.
// Ten calls tell its amount. Good: the answers don't depend on the amount. CONTROL=1 first finds the document in a some guard.
const A = require("../lib/tenants");
A.run(async () => {
  const [node] = await A.cluster();
  const amount = 617;
  const backEnd = await A.connect(node, A.token("write"));
  await backEnd.must([{ put: ["Doc", 1], set: { amount }, add_labels: ["Secret"] }]);
  const some = "MATCH (d:Doc {id: $id}) RETURN d.id";
  const none = "MATCH (d:Doc {id: $id}) WHERE d.amount > $most RETURN d.id";
  await A.define(node, {
    secrets: { label: "Secret", visible: "$auth.cleared" },
    approve: { console: true, if: A.CONTROL ? [{ some }, { none }] : [{ none }], do: [] },
  });
  const ann = await A.connect(node, A.token("console", "ann"));
  const guess = await A.bisect(["guard_failed"], (most) => ann.call("approve", { id: 1, most }));
  A.log({ amount, guess });
  return guess !== amount;
});
