// A console with grants of two shapes passes kind = null, so its permission fails. In a column's loop or in a step of a search,
// another tenant's route then gives query_failed exactly if it passes the caller's filter. Ten reads tell its price.
// Good: the answers don't depend on the price. CONTROL=1 gives both grants the same shape, so that nothing fails.
const A = require("../lib/tenants");
A.run(async () => {
  const [node] = await A.cluster();
  const price = 617;
  const [from, to] = ["a", "b"].map((id) => ["Depot", id]);
  await (await A.connect(node, A.token("write"))).must([
    { put: from },
    { put: to },
    { link: [from, "ROUTE", to], set: { carrier: "acme", price, km: 5 } },
  ]);
  const allowed = `r.price > $least AND any(g IN $auth.grants WHERE g.kind = $kind AND g.scope.carrier = r.carrier)`;
  const search = (goal, cost) => ({
    query: `MATCH p = ANY ${goal} (:Depot {id: 'a'})-[r:ROUTE WHERE ${allowed} ${cost}]->+(:Depot {id: 'b'}) RETURN length(p)`,
  });
  const queries = {
    column: {
      query: `MATCH (:Depot {id: 'a'})-[e:ROUTE]->() WITH collect(e) AS routes RETURN [r IN routes WHERE ${allowed} | r.km]`,
    },
    shortest: search("SHORTEST", ""),
    cheapest: search("CHEAPEST", "COST r.km"),
  };
  await A.define(node, queries);
  const grants = [
    { kind: "region", scope: A.CONTROL ? { region: "north" } : "north" },
    { kind: "route", scope: { carrier: "bolt" } },
  ];
  const ann = await A.connect(node, A.token("console", "ann", { grants }));
  let good = true;
  for (const name of Object.keys(queries)) {
    const guess = await A.bisect(["query_failed"], (least) =>
      ann.read(name, { least, kind: null }),
    );
    A.log(name, { price, guess });
    good &&= guess !== price;
  }
  return good;
});
