// A room has 2,000 posts of 9,000 characters, and a query shows its latest three by COLLECT {...}[..3].
// The push at revision R has those three. Then 3,000 empty rooms are made. The node plans the
// query anew and builds the whole list, so a read at the same R gives query_failed.
// Good: the push and every read at R agree, or one is refused as too_expensive.
// CONTROL=1 makes the posts 900 characters long, so that the whole list is within the limit.
// Depends on timing.
const { cluster, connect, CONTROL, log, run, sleep } = require("../lib");

run(async () => {
  await cluster({ java: "-Xmx2g" });
  const c = await connect();
  const length = CONTROL ? 900 : 9000;
  await c.must([{ put: ["Room", 0] }]);
  await c.load(
    2000,
    (id) => [
      { put: ["Post", id], set: { at: id, text: String(id).padEnd(length, ".") } },
      { link: [["Post", id], "IN", ["Room", 0]] },
    ],
    250,
  );
  const query =
    "MATCH (r:Room {id: 0}) RETURN COLLECT { MATCH (r)<-[:IN]-(p:Post) RETURN p.text ORDER BY p.at DESC }[..3] AS latest";
  const show = (x) =>
    Array.isArray(x)
      ? `the posts ${x[0][0].map((text) => parseInt(text, 10))}`
      : (x.error ?? x).code;
  const g = c.watch(query);
  await g.ready;
  const at = g.error ? undefined : g.revision;
  const push = show(g.error ?? g.rows.m);
  const before = show(await c.read(query, {}, { at }));
  await c.load(3000, (i) => ({ put: ["Room", 1 + i] }));
  let after = before;
  for (let i = 0; i < 8 && after === before; i++) {
    await sleep(500);
    after = show(await c.read(query, {}, { at }));
  }
  const ok = new Set([push, before, after].filter((each) => each !== "too_expensive")).size <= 1;
  log(
    `at revision ${at} the push had ${push}, a read gave ${before}, and the same read later gave ${after}`,
  );
  return ok;
});
