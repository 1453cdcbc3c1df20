// A named query has the permission {carrier: $auth.carrier}, and the filter "mine, or dear for each ton".
// One of the caller's own carrier's loads has 0 tons, so the filter divides by zero. Because the OR also
// reads a claim, the row just goes missing. The manual says that the query fails.
// Good: query_failed, or `define` refuses the query. CONTROL=1 passes the owner as a parameter.
const {
  accepts,
  CONTROL,
  log,
  mustCommit,
  run,
  securedCluster,
  settle,
  signIn,
} = require("../lib");

run(async () => {
  const [node] = await securedCluster();
  const query = `MATCH (l:Load {carrier: $auth.carrier}) WITH l
    WHERE l.owner = ${CONTROL ? "$owner" : "$auth.sub"} OR l.price / l.tons > $least RETURN l.id AS id ORDER BY id`;
  if (!(await accepts(node, { dear: { query } }))) return true;
  const load = (id, tons) => ({
    put: ["Load", id],
    set: { carrier: "bolt", owner: "bob", price: 900, tons },
  });
  await mustCommit(node, [load(1, 3), load(2, 0)]);
  const ann = await signIn(node, "console", "ann", { carrier: "bolt" });
  const answer = await settle(() =>
    ann.readNamed("dear", CONTROL ? { least: 100, owner: "ann" } : { least: 100 }),
  );
  log("with a filter that divides by zero on load 2, the read gave", answer);
  return answer.code === "query_failed";
});
