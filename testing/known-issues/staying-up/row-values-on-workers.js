// 200 consoles watch a word count of one document. A commit then makes its text 2 million words (6 MB). split() builds
// its whole list (110 MB) before anything is charged. The slow lane has few threads for that reason, but updates run on
// a worker for each core, all at once. The node runs out of heap.
// Or, on other runs, it lives and its groups are still not up to date after two minutes.
// Good: the groups get their rows or end with too_expensive, and the node goes on. CONTROL=1 has one console.
// Depends on timing.
const S = require("../lib/stress");
S.run(async () => {
  const [n] = await S.start("512m");
  const c = await S.connect();
  await c.must([{ put: ["Doc", 1], set: { text: "so far" } }]);
  const query = "MATCH (d:Doc {id: 1}) RETURN size(split(d.text, ' ')) > $limit";
  const groups = S.list(S.E("CONTROL", 0) ? 1 : 200, (limit) =>
    c.watch(query, { limit: limit + 2 }),
  );
  await Promise.all(groups.map((g) => g.ready));
  await c.commit([{ put: ["Doc", 1], set: { text: "ab ".repeat(2000000) } }]);
  for (
    const end = S.now() + 120000;
    S.now() < end && !groups.every((g) => g.error || g.rows.m[0]?.[0] !== false);
  )
    await S.sleep(100);
  const ok = await S.alive(n);
  const waiting = groups.filter((g) => !g.error && g.rows.m[0]?.[0] === false).length;
  S.log({ groups: S.tally(groups), waiting, node: S.fate(n) });
  return ok && !waiting;
});
