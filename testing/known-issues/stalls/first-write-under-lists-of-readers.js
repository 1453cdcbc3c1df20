// A console's first write by a property builds an index with an entry for each reader, and the voter applies nothing else meanwhile.
// Right: other clients go on. CONTROL=1 gives each document two readers.
// Not in CI: it takes a core for over a minute.
const {
  CONTROL,
  connect,
  define,
  leavesOthersServed,
  list,
  run,
  securedCluster,
  settle,
  signIn,
} = require("../lib");

run(async () => {
  const [n] = await securedCluster({ heap: "512m" });
  const readersOf = (i) => list(CONTROL ? 2 : 200, (k) => `u${(i * 7 + k * 13) % 5000}`);
  await (await connect(n.port, n.token)).load(
    50000,
    (i) => ({ put: ["Doc", i], set: { ref: `r${i}`, readers: readersOf(i) } }),
    2000,
  );
  await define(n, {
    docs: { label: "Doc", visible: "$auth.sub IN this.readers" },
    markRead: { console: true, do: [{ cypher: "MATCH (d:Doc {ref: $ref}) SET d.seen = true" }] },
  });
  const ann = await signIn(n, "console", "u7");
  return leavesOthersServed(n, 5000, () => settle(() => ann.call("markRead", { ref: "r1" })));
});
