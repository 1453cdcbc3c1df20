// A console with grants of two kinds passes kind = null. Its permission then fails for the grant of the other kind, and a row of another tenant
// gives query_failed exactly if it passes the caller's filter. Ten reads, or ten groups, tell the hidden price.
// Good: the answers don't depend on the price. CONTROL=1 passes kind = "load". KIND=region passes that.
const A = require("../lib/tenants");
A.run(async () => {
  const [node] = await A.cluster();
  const price = 1 + Math.floor(Math.random() * 1000);
  await (await A.connect(node, A.token("write"))).must([
    { put: ["Load", 1], set: { carrier: "acme", price } },
  ]);
  const query = `MATCH (l:Load {id: $id}) WHERE l.price > $least
    AND any(g IN $auth.grants WHERE g.kind = $kind AND g.scope.carrier = l.carrier) RETURN l.id`;
  await A.define(node, {
    q: { query },
    guarded: { console: true, if: [{ some: query }], do: [{ put: ["Note", 1] }] },
  });
  await A.sleep(1500);
  const grants = [
    { kind: "region", scope: "north" },
    { kind: "load", scope: { carrier: "bolt" } },
  ];
  const ann = await A.connect(node, A.token("console", "ann", { grants }));
  const kind = A.CONTROL ? "load" : A.E("KIND", null);
  const ways = {
    read: (params) => ann.read("q", params),
    group: async (params) =>
      (await ann.ask({ op: "subscribe", members: { m: { name: "q", params } } })).members.m.error ??
      {},
    guard: (params) => ann.call("guarded", params),
  };
  let good = true;
  for (const [way, ask] of Object.entries(ways)) {
    let [low, high] = [0, 1024];
    while (low < high) {
      const least = (low + high) >> 1;
      if ((await ask({ id: 1, least, kind })).code === "query_failed") low = least + 1;
      else high = least;
    }
    A.log(way, { price, guess: low });
    good &&= low !== price;
  }
  return good;
});
