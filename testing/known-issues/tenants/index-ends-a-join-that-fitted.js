// A small tenant beside three large ones joins its trucks with its loads by a range. That fits the limit on work through its own rows.
// At 4 million steps it starts over with an index that finds the rows of all tenants, and gets too_expensive. Nothing goes back.
// Good: rows. CONTROL=1 adds 0 to the load's value, so that no index answers.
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
  const c = await signIn(node, "write", "ann", { carrier: "small" });
  await c.load(150000, (i) => [
    { put: ["Load", i], set: { carrier: i % 150 ? `c${i % 3}` : "small", due: i } },
  ]);
  await c.load(1000, (i) => [
    { put: ["Truck", i], set: { carrier: "small", from: i * 50, to: i * 50 + 30000 } },
  ]);
  const query = `MATCH (t:Truck {carrier: $auth.carrier}) MATCH (l:Load {carrier: $auth.carrier})
    WHERE t.from <= l.due${CONTROL ? " + 0" : ""} < t.to RETURN count(l)`;
  const group = await c.watch(query).ready;
  const read = await settle(() => c.read(query));
  log({ group: group.error?.code ?? group.rows.m, read: read.code ?? read });
  return !group.error && Array.isArray(read);
});
