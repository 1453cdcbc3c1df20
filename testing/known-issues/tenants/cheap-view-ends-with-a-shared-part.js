// Four consoles watch one query with different thresholds, and so share a part. Notes then grow, in rows that only the first three show.
// Those three become too expensive. The fourth, whose one short row never changed, is ended with `too_expensive` untried.
// Good: it goes on. CONTROL=1 has two costly consoles in place of three.
// Depends on timing.
const { codeOf, connect, CONTROL, list, log, loneVoter, run, sleep } = require("../lib");

const QUERY =
  "MATCH (b:Bin)<-[:IN]-(i:Item) WITH b, sum(i.price) AS worth WHERE worth > $least RETURN b.note";

run(async () => {
  await loneVoter("256m");
  const c = await connect();
  const groups = [];
  await c.load(401, (i) => [
    { put: ["Bin", i], set: { note: "short" } },
    { put: ["Item", i], set: { price: i === 400 ? 5000 : 10 } },
    { link: [["Item", i], "IN", ["Bin", i]] },
  ]);
  for (const least of CONTROL ? [1, 2, 1000] : [1, 2, 3, 1000])
    groups.push(await (await connect()).watch(QUERY, { least }).ready);
  for (let part = 0; part < 8; part++) {
    const r = await c.commit(
      list(50, (i) => ({
        put: ["Bin", 50 * part + i],
        set: { note: `${`${part} ${i}`.padEnd(45000, ".")}’` },
      })),
      { stage: { name: "notes", part, last: part === 7 } },
    );
    if (r.op !== "committed") throw Error(JSON.stringify(r));
  }
  await sleep(8000);
  const cheap = groups.at(-1);
  const again = await c.watch(QUERY, { least: 1000 }).ready;
  log(
    "the groups got",
    groups.map(codeOf),
    "; asked for again, the cheap one gives",
    again.error ?? again.rows.m,
  );
  return cheap.error?.code !== "too_expensive";
});
