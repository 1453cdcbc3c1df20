// A document has 100,000 readers, and a ranking goes by its views. Each small commit that counts one decodes the whole list.
// Right: other clients go on. CONTROL=1 has no ranking.
// Depends on timing.
const {
  CONTROL,
  cluster,
  connect,
  define,
  jvm,
  leavesOthersServed,
  list,
  run,
  sleep,
} = require("../lib");

run(async () => {
  const [n] = await cluster({ java: jvm("512m") });
  const c = await connect();
  const burst = (count) =>
    Promise.all(list(count, () => c.commit([{ put: ["Doc", 0], add: { views: 1 } }])));
  await c.load(25000, (i) => ({
    put: ["Doc", i],
    set: { views: 0, readers: list(i ? 1 : 100000, (k) => `user-${i + k}`) },
  }));
  await burst(5000);
  const top = { query: "MATCH (d:Doc) RETURN d.id ORDER BY d.views DESC LIMIT 20" };
  await define(n, {
    docs: { label: "Doc", visible: "$auth.sub IN this.readers" },
    ...(!CONTROL && { top }),
  });
  await sleep(8000);
  return leavesOthersServed(n, 2500, () => burst(3000));
});
