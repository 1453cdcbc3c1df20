// WHERE (NOT {kind: n.kind} IN $hidden OR n.pinned) is valid Cypher. The node takes the NOT for a variable, as in the
// pattern (n {kind: ...}), and refuses the query with "`NOT` is not defined".
// Good: the query gives its row.
// CONTROL=1 leaves the parentheses out.
const { cluster, connect, CONTROL, log, run } = require("../lib");

run(async () => {
  await cluster({ java: "-Xmx512m" });
  const c = await connect();
  const test = "NOT {kind: n.kind} IN $hidden OR n.pinned";
  await c.must([
    { put: ["Item", 1], set: { kind: "a" } },
    { put: ["Item", 2], set: { kind: "b" } },
  ]);
  const rows = await c.read(`MATCH (n:Item) WHERE ${CONTROL ? test : `(${test})`} RETURN n.id`, {
    hidden: [{ kind: "a" }],
  });
  log("Wanted [[2]], and the read gave", rows);
  return JSON.stringify(rows) === "[[2]]";
});
