// A filter inside EXISTS compares the tenant's own load with the tenant's own truck, and fails for one truck.
// The read drops that truck under EXISTS and under NOT EXISTS alike, and a statement skips it and commits.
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
  ]);
  const loads = "{ MATCH (l:Load {carrier: $auth.carrier}) WHERE l.tons > t.tons / t.axles }";
  const trucks = `MATCH (t:Truck {carrier: $auth.carrier}) ${CONTROL ? `WITH t, COUNT ${loads} AS n WHERE n > 0` : `WITH t WHERE EXISTS ${loads}`}`;
  const read = await c.read(`${trucks} RETURN t.id`);
  const write = await settle(() => c.commit([{ cypher: `${trucks} SET t.tooSmall = true` }]));
  log({ read: read.code ?? read, statement: codeOf(write) });
  return read.code === "query_failed" && write.code === "query_failed";
});
