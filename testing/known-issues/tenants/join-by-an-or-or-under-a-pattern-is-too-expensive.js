// A read or a group joins 1,000 trucks with the tenant's loads by an OR, or by a range where a pattern is the loads' permission.
// It never starts over with an index, and gets too_expensive.
// Good: rows. CONTROL=1 gives parameters in the place of the claims. RELEASE=0.9.1 behaves.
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
  const ann = await signIn(node, "write", "ann", { carrier: "a" });
  await ann.must([
    { put: ["User", "ann"] },
    { put: ["Depot", 1] },
    { link: [["User", "ann"], "MAY", ["Depot", 1]] },
  ]);
  await ann.load(60000, (i) => [
    { put: ["Load", i], set: { carrier: i % 2 ? "a" : `c${i % 100}`, due: i, ref: i } },
    ...(i % 6 === 1 ? [{ link: [["Load", i], "AT", ["Depot", 1]] }] : []),
  ]);
  await ann.load(1000, (i) => ({
    put: ["Truck", i],
    set: { carrier: "a", from: i * 50 + 1, to: i * 50 + 5, ref: i * 50 + 1 },
  }));
  const joins = {
    eitherValue: "MATCH (l:Load {carrier: $auth.carrier}) WHERE l.ref = t.ref OR l.due = t.from",
    rangeUnderAPattern:
      "MATCH (:User {id: $auth.sub})-[:MAY]->(:Depot)<-[:AT]-(l:Load) WHERE t.from <= l.due < t.to",
  };
  let behaved = true;
  for (const [name, join] of Object.entries(joins)) {
    const text = `MATCH (t:Truck {carrier: $auth.carrier}) ${join} RETURN count(l)`;
    const query = CONTROL ? text.replaceAll("$auth.", "$") : text;
    const params = CONTROL ? { sub: "ann", carrier: "a" } : {};
    const group = await ann.watch(query, params).ready;
    const read = await settle(() => ann.read(query, params));
    log({ name, group: group.error?.code ?? group.rows.m, read: read.code ?? read });
    behaved &&= !group.error && Array.isArray(read);
  }
  return behaved;
});
