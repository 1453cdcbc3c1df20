// A ranking whose permission is in a later clause, and says nothing of the rows, now keeps every load of the label. So a few
// consoles fill the node's memory for queries, and the rest are refused. 0.5.0 served them all from the ten first loads of an index.
// Good: all 30 groups are served. CONTROL=1 puts the permission's MATCH first.
// Depends on timing.
const A = require("../lib/tenants");
A.run(async () => {
  const [node] = await A.cluster();
  const writer = await A.connect(node, A.token("write"));
  const users = [...Array(30).keys()].map((i) => `u${i}`);
  await writer.must(users.map((id) => ({ put: ["User", id], set: { active: true } })));
  for (let i = 0; i < A.E("LOADS", 200000); i += 10000) {
    await writer.must(
      [...Array(10000).keys()].map((j) => ({
        put: ["Load", i + j],
        set: { price: ((i + j) * 7919) % 1000003 },
      })),
    );
  }
  const clauses = ["MATCH (l:Load)", "MATCH (:User {id: $auth.sub, active: true})"];
  if (A.CONTROL) clauses.reverse();
  const query = `${clauses.join(" ")} RETURN l.id, l.price ORDER BY l.price DESC LIMIT 10`;
  await A.define(node, { top: { console: true, query } });
  await A.sleep(1000);
  const answers = [];
  const start = A.now();
  for (const user of users) {
    const c = await A.connect(node, A.token("console", user));
    const answer = await c.ask({ op: "subscribe", members: { m: { name: "top" } } });
    answers.push(answer.code ?? answer.members?.m.error?.code ?? answer.op);
  }
  A.log(A.count(answers), "in", Math.round(A.now() - start), "ms");
  return answers.every((each) => each === "snapshot");
});
