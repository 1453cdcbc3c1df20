// A filter inside EXISTS compares the tenant's own load with the user's own truck, and a column that it needs fails for one truck.
// The trucks' permission is a pattern from the user, so the claim in the subquery passes for a further one. The read drops that truck, and a statement skips it and commits.
// Good: query_failed. CONTROL=1 writes the subquery as COUNT { } > 0 in a WITH, which fails as it should.
const {
  CONTROL,
  cluster,
  codeOf,
  jvm,
  log,
  release,
  run,
  secured,
  setting,
  settle,
  signIn,
} = require("../lib");

run(async () => {
  const launcher = setting("RELEASE") && release(setting("RELEASE"));
  const [node] = await cluster({ java: jvm("512m"), launcher, ...secured() });
  const c = await signIn(node, "write", "ann", { carrier: "a" });
  await c.must([
    { put: ["Truck", 1], set: { carrier: "a", tons: 10, axles: 0 } },
    { put: ["Truck", 2], set: { carrier: "a", tons: 10, axles: 2 } },
    { put: ["Load", 1], set: { carrier: "a", tons: 7 } },
    { put: ["User", "ann"] },
    { link: [["User", "ann"], "OWNS", ["Truck", 1]] },
    { link: [["User", "ann"], "OWNS", ["Truck", 2]] },
  ]);
  const loads =
    "{ MATCH (l:Load {carrier: $auth.carrier}) WITH l, t.tons / t.axles AS most WHERE l.tons > most }";
  const trucks = `MATCH (:User {id: $auth.sub})-[:OWNS]->(t:Truck) ${CONTROL ? `WITH t, COUNT ${loads} AS n WHERE n > 0` : `WITH t WHERE EXISTS ${loads}`}`;
  const read = await c.read(`${trucks} RETURN t.id`);
  const write = await settle(() => c.commit([{ cypher: `${trucks} SET t.tooSmall = true` }]));
  log({ read: read.code ?? read, statement: codeOf(write) });
  return read.code === "query_failed" && write.code === "query_failed";
});
