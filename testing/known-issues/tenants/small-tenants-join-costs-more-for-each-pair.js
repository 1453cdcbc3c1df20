// One of 100 equal tenants joins its 1,500 trucks with its 1,500 loads, and filters the trucks in the loads' clause. No index is better than that on the carrier.
// That filter waits for the loads' permission, so the view keeps each pair, and the group gets too_expensive.
// Good: rows. CONTROL=1 gives the carrier as a parameter in the place of the claim. RELEASE=0.9.1 does no better.
const {
  CONTROL,
  cluster,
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
  const [node] = await cluster({ java: jvm("1g"), launcher, ...secured() });
  const c = await signIn(node, "write", "ann", { carrier: "c0" });
  await c.load(150000, (i) => [
    { put: ["Load", i], set: { carrier: `c${i % 100}`, due: i, zip: i % 100 && i % 3 ? 7 : i } },
  ]);
  await c.load(setting("TRUCKS", 1500), (i) => [
    { put: ["Truck", i], set: { carrier: "c0", from: i * 50, zip: i % 4 ? i * 100 : 7 } },
  ]);
  const mine = `carrier: ${CONTROL ? "$carrier" : "$auth.carrier"}`;
  const params = { least: 0, ...(CONTROL && { carrier: "c0" }) };
  const joins = { range: "t.from <= l.due < t.from + 30000", value: "l.zip = t.zip" };
  let behaved = true;
  for (const [name, on] of Object.entries(joins)) {
    const query = `MATCH (t:Truck {${mine}}) MATCH (l:Load {${mine}}) WHERE ${on} AND t.from >= $least RETURN count(l)`;
    const group = await c.watch(query, params).ready;
    const read = await settle(() => c.read(query, params));
    log({ name, group: group.error?.code ?? group.rows.m, read: read.code ?? read });
    behaved &&= !group.error && Array.isArray(read);
  }
  return behaved;
});
