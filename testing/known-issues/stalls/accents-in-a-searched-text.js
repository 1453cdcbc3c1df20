// One text with a very long run of accents takes quadratic time to enter an index of words, on the thread that applies commits.
// Right: other clients go on. CONTROL=1 begins it with a plain alpha.
// Depends on timing.
const { CONTROL, cluster, connect, jvm, leavesOthersServed, run } = require("../lib");

run(async () => {
  const [n] = await cluster({ java: jvm("512m") });
  const c = await connect();
  await c.load(5000, (i) => ({ put: ["Ticket", i], set: { title: `printer ${i} is broken` } }));
  await c.watch("MATCH (t:Ticket) WHERE search(t.title, $typed) RETURN t.id", { typed: "4711" })
    .ready;
  const title = (CONTROL ? "\u03b1" : "\u1fb3") + "\u0301".repeat(150000) + "\u0316".repeat(150000);
  return leavesOthersServed(n, 3000, () => c.commit([{ put: ["Ticket", 5001], set: { title } }]));
});
