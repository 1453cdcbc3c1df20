// 400 consoles open a group at once, as after a failover. Each returns a stored text of 4 MB with a value of its own.
// The memory account refuses most of the views, but a refused view keeps what it has built until a later task closes it,
// and that task waits behind the first evaluations of hundreds of others. The node runs out of heap.
// Good: each group is served or refused, and the node goes on. CONTROL=1 opens them one after another.
// Depends on timing.
const S = require("../lib/stress");
S.run(async () => {
  const [n] = await S.start("512m");
  const c = await S.connect();
  const groups = [];
  const sockets = [];
  await c.must([{ put: ["Map", 1], set: { svg: "x".repeat(S.E("CHARS", 4000000)) } }]);
  while (sockets.length < S.E("GROUPS", 400))
    sockets.push(...(await Promise.all(S.list(100, () => S.connect()))));
  for (const [console, socket] of sockets.entries()) {
    groups.push(
      socket.watch(
        "MATCH (m:Map {id: 1}) RETURN m.svg, $console",
        { console },
        (g) => (g.rows = { m: [] }),
      ),
    );
    if (S.E("CONTROL", 0)) await groups.at(-1).ready;
  }
  await S.within(120, Promise.all(groups.map((g) => g.ready)));
  const ok = await S.alive(n);
  S.log({ groups: S.tally(groups), node: S.fate(n) });
  return ok;
});
