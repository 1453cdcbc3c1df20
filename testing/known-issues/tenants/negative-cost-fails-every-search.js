// One tenant stores a route of negative length. Another's search for a cheapest path fails, though no route leads from its depots to that one.
// Good: the search gives its path. CONTROL=1 puts the permission in the step's own WHERE.
const A = require("../lib/tenants");
A.run(async () => {
  const [node] = await A.cluster();
  const route = (carrier, km) => {
    const [from, to] = ["a", "b"].map((end) => ["Depot", `${carrier}-${end}`]);
    return [
      { put: from, set: { carrier } },
      { put: to, set: { carrier } },
      { link: [from, "ROUTE", to], set: { carrier, km } },
    ];
  };
  const step = A.CONTROL ? "WHERE r.carrier = $auth.carrier" : "";
  const query = `MATCH p = ANY CHEAPEST (:Depot {id: $from, carrier: $auth.carrier})-[r:ROUTE ${step} COST r.km]->+(:Depot {id: $to})
    RETURN length(p)`;
  await A.define(node, { way: { query } });
  const backEnd = await A.connect(node, A.token("write"));
  const bolt = await A.connect(node, A.token("console", "ann", { carrier: "bolt" }));
  const search = () => bolt.read("way", { from: "bolt-a", to: "bolt-b" });
  await backEnd.must(route("bolt", 5));
  const before = await search();
  if (`${before}` !== "1") throw Error(JSON.stringify(before));
  await backEnd.must(route("acme", -1));
  const after = await search();
  A.log({ before, after });
  return `${after}` === "1";
});
