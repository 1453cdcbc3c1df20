// Five users watch their depots. One commit gives depot 2 an invoice whose range() is too large, and takes user 2 off that depot.
// That user's read gives a row, but the group ends as too_expensive, since three others with the same shared part did.
// Good: the push equals the read. CONTROL=1 has only one other user.
// Depends on timing.
const { CONTROL, cluster, connect, jvm, log, run, until } = require("../lib");

const QUERY = `MATCH (:User {id: $me})-[:WATCH]->(d:Depot)<-[:OF]-(i:Inv) WITH DISTINCT d
  RETURN d.id AS id, COUNT { (d)<-[:OF]-(j:Inv) WHERE size(range(j.lo, j.hi)) > 3 } AS x ORDER BY id`;

run(async () => {
  await cluster({ java: jvm("512m", 2) });
  const c = await connect();
  const others = await connect();
  await c.load(6, (i) => ({ put: ["Depot", i] }));
  await c.load(200, (i) => [
    { put: ["User", i] },
    ...[i, i + 1].map((depot) => ({ link: [["User", i], "WATCH", ["Depot", depot % 6]] })),
  ]);
  await c.load(3000, (i) => [
    { put: ["Inv", i], set: { lo: 0, hi: 2 } },
    { link: [["Inv", i], "OF", ["Depot", i % 6]] },
  ]);
  for (const me of CONTROL ? [1] : [1, 7, 8, 13]) await others.watch(QUERY, { me }).ready;
  const group = await c.watch(QUERY, { me: 2 }).ready;
  if (group.error) throw Error(JSON.stringify(group.error));
  const { revision } = await c.must([
    { unlink: [["User", 2], "WATCH", ["Depot", 2]] },
    { put: ["Inv", 20], set: { hi: 2e7 } },
  ]);
  await until(() => group.error || group.revision >= revision, 20000, "a push");
  const rows = await c.read(QUERY, { me: 2 });
  log("a read gives", rows, "and the group", group.error ?? group.rows.m);
  return !group.error && JSON.stringify(group.rows.m) === JSON.stringify(rows);
});
