// A console watches a named query with one shortest path. An admin adds policies until 40 labels have one, and `define` accepts them.
// The console's group then ends with too_large, and so does every read of that name.
// Good: `define` refuses the policies, or the console still gets its row.
// CONTROL=1 stops at 20 labels.
// Its scene depends on timing.
const {
  accepts,
  codeOf,
  CONTROL,
  define,
  list,
  log,
  run,
  securedCluster,
  settle,
  signIn,
  until,
} = require("../lib");

run(async () => {
  const [node] = await securedCluster({ heap: "800m" });
  const admin = await signIn(node, "admin");
  await admin.must([
    {
      cypher:
        "CREATE (:User {id: 'ann'})-[:MEMBER]->(t:Team {id: 1})<-[:OF]-(:L0 {id: 1})-[:REF]->(:L1 {id: 2})-[:OF]->(t)",
    },
  ]);
  const visible =
    "(this)-[:OF]->(:Team)-[:CHILD_OF*0..8]->(:Team)<-[:MEMBER]-(:User {id: $auth.sub})";
  const policies = (n) =>
    Object.fromEntries(list(n, (i) => [`p${i}`, { label: `L${i}`, visible }]));
  await define(node, {
    ...policies(2),
    steps: { query: "MATCH p = shortestPath((:L0 {id: $from})-[:REF*]->(b)) RETURN length(p)" },
  });
  const ann = await signIn(node, "console", "ann");
  const group = await ann.watchNamed("steps", { from: 1 }).ready;
  if (group.error) throw Error(JSON.stringify(group.error));
  if (!(await accepts(node, policies(CONTROL ? 20 : 40)))) return true;
  const rows = await settle(() => ann.readNamed("steps", { from: 1 }));
  await until(() => group.error, 2000);
  log("define accepted the policies:", { group: codeOf(group), read: rows });
  return !group.error && JSON.stringify(rows) === "[[1]]";
});
