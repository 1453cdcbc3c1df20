// A node's views take under two thirds of their memory. A console opens a small view whose shared part is too large, so that it must do
// without the part. It is refused with `overloaded`, because the part that has just failed still counts, and counts as that console's.
// Good: each of 20 such groups, opened one after the other, gets its row. CONTROL=1 opens them on a node with no other views.
// Depends on timing.
const S = require("../lib/stress");
S.run(async () => {
  const [node] = await S.start("512m");
  const c = await S.connect();
  const note = (i) => (i < 900 ? `${i}`.padEnd(100000, "x") : "n");
  await c.load(1000, (i) => ({ put: ["Load", i], set: { kg: i, note: note(i) } }), 30);
  await c.load(20000, (i) => ({ put: ["Item", i], set: { price: i } }));
  const open = async (query, params) => (await S.connect()).watch(query, params).ready;
  const other =
    "MATCH (i:Item) WHERE i.price <> $p WITH DISTINCT i WHERE i.price = $p + 1 RETURN i.id";
  for (let p = 0; p < (S.E("CONTROL") ? 0 : 38); p++)
    if ((await open(other, { p })).error) throw Error("the other views have no room");
  const query = "MATCH (l:Load) WITH DISTINCT l WHERE l.kg = $kg RETURN l.note";
  const groups = [];
  for (let kg = 900; kg < 920; kg++) {
    await S.sleep(200);
    groups.push(await open(query, { kg }));
  }
  await S.sleep(500);
  const mib = Math.round((await node.metrics()).view_bytes / 2 ** 20);
  S.log(S.tally(groups), `views take ${mib} MiB`, groups.find((g) => g.error)?.error ?? "");
  return groups.every((g) => !g.error);
});
