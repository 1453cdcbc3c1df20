// Four consoles watch one query with different thresholds, and so share a part. Notes then grow, in rows that only the first three show, and those three become too expensive.
// The fourth, whose one short row never changes, is told to try again. When the same happens a second time, it ends with `too_expensive` untried.
// Good: it never gets that error. CONTROL=1 has two costly consoles in place of three.
// Depends on timing.
const { codeOf, connect, CONTROL, list, log, loneVoter, run, until } = require("../lib");

const QUERY =
  "MATCH (b:Bin)<-[:IN]-(i:Item) WITH b, sum(i.price) AS worth WHERE worth > $least RETURN b.note";

async function setNotes(c, length) {
  for (let part = 0; part < 8; part++) {
    const changes = list(50, (i) => ({
      put: ["Bin", 50 * part + i],
      set: { note: `${`${part} ${i}`.padEnd(length, ".")}’` },
    }));
    const answer = await c.commit(changes, {
      stage: { name: `notes-${length}`, part, last: part === 7 },
    });
    if (answer.op !== "committed") throw Error(JSON.stringify(answer));
  }
}

run(async () => {
  await loneVoter("256m");
  const c = await connect();
  await c.load(401, (i) => [
    { put: ["Bin", i], set: { note: "short" } },
    { put: ["Item", i], set: { price: i === 400 ? 5000 : 10 } },
    { link: [["Item", i], "IN", ["Bin", i]] },
  ]);
  let cheap;
  for (const round of [1, 2]) {
    await setNotes(c, round);
    const costly = [];
    for (const least of CONTROL ? [1, 2] : [1, 2, 3])
      costly.push(await (await connect()).watch(QUERY, { least }).ready);
    cheap = await (await connect()).watch(QUERY, { least: 1000 }).ready;
    if ([...costly, cheap].some((group) => group.error)) throw Error("a group was refused");
    await setNotes(c, 45000 + round);
    await until(() => costly.every((group) => group.error), 60000, "the costly groups to end");
    await until(() => cheap.error, 2000);
    log("the costly groups got", costly.map(codeOf), "and the cheap one", codeOf(cheap));
    cheap.close();
  }
  const again = await c.watch(QUERY, { least: 1000 }).ready;
  log("asked for again, the cheap one gives", again.error ?? again.rows.m);
  return codeOf(cheap) !== "too_expensive";
});
