// One connection sends commit A, which has `follows` and a guard too long for the log, and then commit B of another writer.
// The node sends A again by itself, so B applies first. Both are answered `committed`: the client saw no refusal and resent nothing.
// Here A sets a status and B then corrects it, and the older value wins.
// Good: A applies before B, or A is refused. CONTROL=1 leaves `follows` out of A, and the node then refuses A as it should.
// Depends on timing.
const { E, log, cluster, connect, run } = require("../lib/harness");
run(async () => {
  await cluster({ java: "-Xmx1g" });
  const c = await connect();
  await c.load(30000, (i) => ({ put: ["Load", i], set: { tons: 1 } }));
  const set = (status) => [{ put: ["Truck", 1], set: { status } }];
  const [a, b] = await Promise.all([
    c.commit(set("first"), {
      writer: "a",
      seq: 1,
      ...(E("CONTROL") ? {} : { follows: 0 }),
      if: [{ none: "MATCH (l:Load) WHERE l.tons > 40 RETURN l.id" }],
    }),
    c.commit(set("second"), { writer: "b", seq: 1, follows: 0 }),
  ]);
  log("A:", a, "\nB:", b, "\nthe truck is", await c.read("MATCH (t:Truck) RETURN t.status"));
  if (b.op !== "committed") throw Error(b.message);
  return a.op !== "committed" || a.revision < b.revision;
});
