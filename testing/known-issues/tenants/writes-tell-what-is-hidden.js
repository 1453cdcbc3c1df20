// Policies hide acme's loads from a console of bolt. Its writes still tell it that acme has a load with a given id, a load with a given unique
// code, and an edge to one of bolt's loads.
// Good: each write fares as it does where acme has nothing. CONTROL=1 gives acme nothing.
const {
  codeOf,
  CONTROL,
  define,
  log,
  mustCommit,
  run,
  securedCluster,
  settle,
  signIn,
} = require("../lib");

const PROBES = {
  create: "CREATE (:Load {id: 1, carrier: $auth.carrier})",
  merge: "MERGE (l:Load {id: 2}) ON CREATE SET l.carrier = $auth.carrier",
  code: "CREATE (:Load {id: 11, carrier: $auth.carrier, code: 'X7'})",
  remove: "MATCH (l:Load {id: 10}) DELETE l",
};

run(async () => {
  const [node] = await securedCluster();
  const write = (cypher) => ({ console: true, do: [{ cypher }] });
  await define(node, {
    loads: { label: "Load", visible: "this.carrier = $auth.carrier" },
    ...Object.fromEntries(Object.entries(PROBES).map(([name, cypher]) => [name, write(cypher)])),
  });
  await mustCommit(node, [{ cypher: "CREATE CONSTRAINT FOR (l:Load) REQUIRE l.code IS UNIQUE" }]);
  await mustCommit(node, [{ put: ["Load", 10], set: { carrier: "bolt" } }]);
  if (!CONTROL)
    await mustCommit(node, [
      { put: ["Load", 1], set: { carrier: "acme", code: "X7" } },
      { put: ["Load", 2], set: { carrier: "acme" } },
      { link: [["Load", 1], "FOLLOWS", ["Load", 10]] },
    ]);

  const bolt = await signIn(node, "console", "ann", { carrier: "bolt" });
  async function applies(name) {
    const answer = await settle(() => bolt.call(name, {}));
    log(name, codeOf(answer), answer.message ?? "");
    return !answer.code;
  }
  let tells = false;
  for (const name of Object.keys(PROBES)) if (!(await applies(name))) tells = true;
  return !tells;
});
