// A `none` guard divides by km in an OR with a claim, and another filter of that clause rejects the loads with km = 0.
// Good: the guard holds, as its query has no row. CONTROL=1 has that filter in an earlier clause.
const {
  CONTROL,
  codeOf,
  define,
  log,
  mustCommit,
  run,
  securedCluster,
  settle,
  signIn,
} = require("../lib");

run(async () => {
  const [node] = await securedCluster();
  await mustCommit(node, [
    { put: ["Load", 1], set: { carrier: "bolt", agent: "bob", price: 500, km: 0 } },
  ]);
  const query = `MATCH (l:Load) WHERE l.carrier = $auth.carrier AND l.km <> 0 ${CONTROL ? "WITH l WHERE" : "AND"}
    (l.agent = $auth.sub OR l.price / l.km > 1) RETURN l.id`;
  await define(node, {
    dear: { query },
    note: { console: true, if: [{ none: query }], do: [{ cypher: "CREATE (:Note)" }] },
  });
  const ann = await signIn(node, "console", "ann", { carrier: "bolt" });
  const rows = await settle(() => ann.readNamed("dear", {}));
  const verdict = codeOf(await settle(() => ann.call("note", {})));
  log({ rows, verdict });
  return verdict === "ok";
});
