// Loads have a policy with a key, and a console writes one of its 200,000 loads by a reference. One load of another tenant then gets a
// further label that has a policy of its own. No index serves the label any more, and the write gets too_expensive.
// Good: the write applies. CONTROL=1 gives no load that label.
const { CONTROL, run, log, securedCluster, signIn, define, settle, codeOf } = require("../lib");

run(async () => {
  const [node] = await securedCluster();
  const admin = await signIn(node, "admin");
  await admin.load(200000, (i) => ({
    put: ["Load", i],
    set: { carrier: i ? "bolt" : "acme", ref: `r${i}` },
  }));
  await define(node, {
    loads: { label: "Load", visible: "this.carrier = $auth.carrier" },
    secrets: { label: "Secret", visible: "$auth.cleared = true" },
    mark: { console: true, do: [{ cypher: "MATCH (l:Load {ref: $ref}) SET l.seen = true" }] },
  });
  if (!CONTROL) await admin.must([{ put: ["Load", 0], add_labels: ["Secret"] }]);
  const ann = await signIn(node, "console", "ann", { carrier: "bolt" });
  const code = codeOf(await settle(() => ann.call("mark", { ref: "r7" })));
  log(code);
  if (code !== "ok" && code !== "too_expensive") throw Error(code);
  return code === "ok";
});
