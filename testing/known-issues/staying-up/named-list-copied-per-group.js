// A named query has a fixed parameter: a list of 100,000 postcodes, well within the 1 MiB of definitions. Each group
// that uses the name gets a copy of the list, which no account counts, even though they all share one view.
// A few hundred consoles run the node out of heap.
// Good: the node stays up, and serves or refuses each group. CONTROL=1 has a list of 10.
// Depends on timing.
const S = require("../lib/stress");
S.run(async () => {
  const [n] = await S.start("1g");
  const most = S.E("GROUPS", 2000);
  const groups = [];
  const zips = S.list(S.E("CONTROL", 0) ? 10 : S.E("ZIPS", 100000), (i) => 100000 + i);
  await S.define(n, {
    served: {
      query: "MATCH (t:Truck {id: $truck}) WHERE t.zip IN $zips RETURN t.id",
      params: { zips },
    },
  });
  const sockets = await Promise.all(S.list(4, () => S.connect()));
  let counted = 0;
  let served = 0;
  while (groups.length < most && !groups.some((g) => g.error?.code === "closed")) {
    const more = sockets.map((c) => c.group({ m: { name: "served", params: { truck: 1 } } }));
    groups.push(...more);
    await S.within(60, Promise.all(more.map((g) => g.ready)));
    served += more.filter((g) => g.pushes).length;
    if (groups.length % 100 === 0)
      counted = await n.metrics().then(
        (m) => Math.round(m.view_bytes / 2 ** 20),
        () => counted,
      );
  }
  // A node whose heap is full may instead stall for so long that it ends all its groups.
  const ok = (await S.alive(n)) && !groups.some((g) => g.error?.code === "unavailable");
  S.log({ groupsServed: served, viewMiB: counted, groups: S.tally(groups), node: S.fate(n) });
  return ok;
});
