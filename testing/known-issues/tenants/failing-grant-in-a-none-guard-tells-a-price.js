// A console with grants of two shapes passes kind = null, so the permission of a none guard fails in its loop. The write is then
// refused exactly if another tenant's load passes the caller's filter. Ten calls tell its price.
// Good: the answers don't depend on the price. CONTROL=1 gives both grants the same shape, so that nothing fails.
const A = require("../lib/tenants");
A.run(async () => {
  const [node] = await A.cluster();
  const price = 617;
  await (await A.connect(node, A.token("write"))).must([
    { put: ["Load", 1], set: { carrier: "acme", price } },
  ]);
  const none = `MATCH (l:Load {id: $id}) WHERE l.price > $least
    AND any(g IN $auth.grants WHERE g.kind = $kind AND g.scope.carrier = l.carrier) RETURN l.id`;
  await A.define(node, { note: { console: true, if: [{ none }], do: [{ put: ["Note", 1] }] } });
  const grants = [
    { kind: "region", scope: A.CONTROL ? { region: "north" } : "north" },
    { kind: "load", scope: { carrier: "bolt" } },
  ];
  const ann = await A.connect(node, A.token("console", "ann", { grants }));
  // Below feature level 7, the refusal is query_failed.
  const guess = await A.bisect(["guard_failed", "query_failed"], (least) =>
    ann.call("note", { id: 1, least, kind: null }),
  );
  A.log({ price, guess });
  return guess !== price;
});
