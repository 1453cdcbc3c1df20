// One client's views call round() with hundreds of digits in a loop, which counts as few steps. The thread that routes all changes runs that.
// Right: other clients go on. CONTROL=1 calls atan2().
// Depends on timing.
const {
  CONTROL,
  cluster,
  connect,
  jvm,
  leavesOthersServed,
  list,
  run,
  sleep,
  within,
} = require("../lib");

run(async () => {
  const [n] = await cluster({ java: jvm("512m") });
  const c = await connect();
  const weigh = (w) => c.must(list(4, (i) => ({ put: ["Load", i], set: { w } })));
  await weigh(1.5e300);
  await c.must([
    { put: ["Desk", 1] },
    ...list(4, (i) => ({ link: [["Desk", 1], "HANDLES", ["Load", i]] })),
  ]);
  const sum = list(70, (i) => `${CONTROL ? "atan2" : "round"}(l.w * x, ${400 - i})`).join(" + ");
  const query = `MATCH (:Desk {id: 1})-[:HANDLES]->(l:Load) WHERE any(x IN $xs WHERE ${sum} < 0) RETURN l.id`;
  await within(
    60,
    Promise.all(list(12, (k) => c.watch(query, { xs: list(800, (i) => i + k + 1.37) }).ready)),
  );
  return leavesOthersServed(n, 3000, () => weigh(1.6e300).then(() => sleep(6000)));
});
