// A ranking under a policy with lists of readers has an entry for each reader. One commit of 1 MB moves millions of them, and holds up all others.
// Right: other clients go on. CONTROL=1 has no ranking.
// Not in CI: it takes a core for over a minute.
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
  const readersOf = (i) => list(200, (k) => `u${(i * 7 + k * 13) % 5000}`);
  await c.load(20000, (i) => ({ put: ["Doc", i], set: { at: i, readers: readersOf(i) } }), 2000);
  const newest = { query: "MATCH (d:Doc) RETURN d.id ORDER BY d.at DESC LIMIT 20" };
  await define(n, {
    docs: { label: "Doc", visible: "$auth.sub IN this.readers" },
    ...(!CONTROL && { newest }),
  });
  // The index is whole once the node's memory has stopped growing.
  for (let before = 0, bytes = 1e6; bytes - before > 1e5; await sleep(4000))
    [before, bytes] = [bytes, (await n.metrics()).graph_bytes];
  return leavesOthersServed(n, 5000, () =>
    c.commit(list(20000, (i) => ({ put: ["Doc", i], set: { at: 20000 + i } }))),
  );
});
