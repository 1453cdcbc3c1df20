// A join of the user's trucks with the tenant's loads has a filter with a parameter on the trucks, and one with none on the loads, which fails for one load.
// That passes for a part of the trucks' permission. The read drops the load, and a statement skips it and commits.
// Good: query_failed. CONTROL=1 filters the trucks in their own clause.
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
    { put: ["Truck", 1], set: { carrier: "a", tons: 10 } },
    { put: ["Truck", 2], set: { carrier: "a", tons: 10 } },
    { put: ["Load", 1], set: { carrier: "a", tons: 7, km: 0 } },
    { put: ["User", "ann"] },
    { link: [["User", "ann"], "OWNS", ["Truck", 1]] },
    { link: [["User", "ann"], "OWNS", ["Truck", 2]] },
  ]);
  const heavy = "t.tons > $least";
  const join = `MATCH (:User {id: $auth.sub})-[:OWNS]->(t:Truck) ${CONTROL ? `WHERE ${heavy}` : ""}
    MATCH (l:Load {carrier: $auth.carrier}) WHERE l.tons < t.tons AND l.tons / l.km > 1 ${CONTROL ? "" : `AND ${heavy}`}`;
  const params = { least: 5 };
  const read = await settle(() => c.read(`${join} RETURN l.id`, params));
  const write = await settle(() => c.commit([{ cypher: `${join} SET l.fits = true`, params }]));
  log({ read: read.code ?? read, statement: codeOf(write) });
  return read.code === "query_failed" && write.code === "query_failed";
});
