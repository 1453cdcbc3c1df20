// One tenant stores a route of negative length. Another's search for a cheapest path fails, though no route leads from its depots to that one.
// Good: the search gives its path. CONTROL=1 puts the permission in the step's own WHERE.
const { CONTROL, define, log, run, securedCluster, signIn } = require("../lib");

run(async () => {
  const [node] = await securedCluster();
  const route = (carrier, km) => {
    const [from, to] = ["a", "b"].map((end) => ["Depot", `${carrier}-${end}`]);
    return [
      { put: from, set: { carrier } },
      { put: to, set: { carrier } },
      { link: [from, "ROUTE", to], set: { carrier, km } },
    ];
  };
  const step = CONTROL ? "WHERE r.carrier = $auth.carrier" : "";
  const query = `MATCH p = ANY CHEAPEST (:Depot {id: $from, carrier: $auth.carrier})-[r:ROUTE ${step} COST r.km]->+(:Depot {id: $to})
    RETURN length(p)`;
  await define(node, { way: { query } });
  const backEnd = await signIn(node, "write");
  const bolt = await signIn(node, "console", "ann", { carrier: "bolt" });
  const search = () => bolt.readNamed("way", { from: "bolt-a", to: "bolt-b" });
  await backEnd.must(route("bolt", 5));
  const before = await search();
  if (`${before}` !== "1") throw Error(JSON.stringify(before));
  await backEnd.must(route("acme", -1));
  const after = await search();
  log({ before, after });
  return `${after}` === "1";
});
