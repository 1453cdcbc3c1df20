// A read with "at" is first checked against the newest definition of its name, and only then run by the one of its revision.
// So once the name is removed, or needs another parameter, a read at a revision before that change is refused.
// Good: "Every push, read and write before that revision is by the old definition". CONTROL=1 changes only what the query returns.
const A = require("../lib/tenants");
A.run(async () => {
  const [node] = await A.cluster();
  const old = { query: 'RETURN "old" AS v' };
  const at = (await A.define(node, { removed: old, widened: old })).revision;
  await A.define(
    node,
    A.CONTROL
      ? { removed: { query: 'RETURN "new" AS v' }, widened: { query: 'RETURN "new" AS v' } }
      : { removed: null, widened: { query: "RETURN $more AS v" } },
  );
  const answers = [];
  for (const name of ["removed", "widened"]) {
    const r = await A.http(node, A.token("read"), "/v1/query", { at, members: { m: { name } } });
    answers.push(r.members?.m.rows[0][0] ?? `${r.code}: ${r.message}`);
  }
  A.log(answers);
  return answers.every((a) => a === "old");
});
