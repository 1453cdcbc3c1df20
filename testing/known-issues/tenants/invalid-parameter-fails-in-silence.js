// Two conditions each join a claim and a parameter by OR. One parameter makes its test fail, which only rejects the row.
// Good: the query fails. CONTROL=1 puts the other condition in a clause of its own.
const {
  accepts,
  codeOf,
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
  await mustCommit(node, [{ put: ["Load", 1], set: { carrier: "bolt", price: 737, due: 1 } }]);
  const query = `MATCH (l:Load {carrier: $auth.carrier}) WHERE (l.owner = $auth.sub OR l.price / $tons > 1)
    ${CONTROL ? "WITH l WHERE" : "AND"} (l.agent = $auth.sub OR l.due < $before) RETURN l.id`;
  if (!(await accepts(node, { due: { query } }))) return true;
  const bolt = await signIn(node, "console", "ann", { carrier: "bolt" });
  const answer = await settle(() => bolt.readNamed("due", { tons: 0, before: 5 }));
  log(answer);
  return codeOf(answer) === "query_failed";
});
