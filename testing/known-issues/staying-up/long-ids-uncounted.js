// Vertex ids and edge keys of 900 bytes (the limit is 1,024) are counted as 56 bytes wherever a view holds a vertex,
// an edge or a path. Views that are counted at 60 MiB fill a heap of 512 MiB, so no group is ever refused.
// Good: groups are refused in time, and the node goes on. CONTROL=1 has short ids and keys.
// Depends on timing.
const S = require("../lib/stress");
S.run(async () => {
  const [n] = await S.start("512m");
  const c = await S.connect();
  const pad = S.E("CONTROL", 0) ? "" : "u".repeat(S.E("BYTES", 900));
  const page = (i) => ["Page", i + pad];
  await c.load(5000, (i) => ({ put: page(i) }), 1000);
  await c.load(5000, (i) => ({ link: [page(i), "LINKS", page((i + 1) % 5000), `k${pad}`] }), 1000);
  let served = 0;
  let viewMiB = 0;
  let last;
  for (; served < 1500; served++) {
    last = await S.within(
      60,
      c.watch("MATCH p = (:Page)-[:LINKS]->() RETURN $console, count(DISTINCT p)", {
        console: served,
      }).ready,
    );
    if (S.codeOf(last) !== "ok") break;
    viewMiB = await n.metrics().then(
      (m) => m.view_bytes >> 20,
      () => viewMiB,
    );
  }
  const ok = (await S.alive(n)) && /^(ok|overloaded|too_expensive)$/.test(S.codeOf(last));
  S.log({ served, viewMiB, last: S.codeOf(last), node: S.fate(n) });
  return ok;
});
