// A commit has 900 small guards that read a claim, each with its own text, and one that is too long for the log. Each may be the
// permission for the next, so the leader starts them one by one, a revision apart, and that takes more than their 3 s.
// Good: it commits. CONTROL=1 gives the small guards one text.
// Depends on timing.
const A = require("../lib/tenants");
A.run(async () => {
  const [node] = await A.cluster();
  await A.define(node, { x: { query: "RETURN 1" } });
  const w = await A.connect(node, A.token("write", "ann", { carrier: "bolt" }));
  await w.must([{ put: ["Load", 1], set: { carrier: "bolt" } }]);
  const guards = Array.from({ length: 900 }, (_, i) => ({
    some: `MATCH (l:Load {id: 1, carrier: $auth.carrier}) RETURN ${A.CONTROL ? 1 : i}`,
  }));
  guards.push({ some: "RETURN size(range(1, 200000))" });
  const answer = await w.ask({ op: "commit", if: guards, do: [] });
  A.log(answer);
  return answer.op === "committed";
});
