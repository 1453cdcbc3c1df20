// A console makes two bids, each an edge from one broker to a load. Another tenant's hidden bid already joins the broker to the first load.
// The two new edges get different kinds of key, which tells the console of that bid.
// Good: the keys are of one kind. CONTROL=1 has no hidden bid.
const { CONTROL, define, log, mustCommit, run, securedCluster, settle, signIn } = require("../lib");

run(async () => {
  const [node] = await securedCluster();
  await mustCommit(node, [{ put: ["Broker", 1] }, { put: ["Load", 1] }, { put: ["Load", 2] }]);
  if (!CONTROL)
    await mustCommit(node, [
      { link: [["Broker", 1], "BID", ["Load", 1]], set: { carrier: "acme" } },
    ]);
  const cypher =
    "MATCH (b:Broker {id: 1}), (l:Load) CREATE (b)-[:BID {carrier: $auth.carrier}]->(l)";
  await define(node, {
    bids: { type: "BID", visible: "this.carrier = $auth.carrier" },
    bid: { console: true, do: [{ cypher }] },
    mine: { query: "MATCH (:Broker)-[b:BID]->(:Load) RETURN b" },
  });
  const bolt = await signIn(node, "console", "ann", { carrier: "bolt" });
  await settle(() => bolt.call("bid"));
  const [[first], [second]] = await settle(() => bolt.readNamed("mine"));
  log(first, second);
  return !first.key === !second.key;
});
