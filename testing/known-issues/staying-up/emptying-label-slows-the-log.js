// Job, a first label whose vertices are also Assets, gets its only vertex and loses it again, as a queue does.
// At level 10 each such commit rebuilds the rules of every constraint. Good: over 2,000 commits a second. CONTROL=1 keeps a second Job.
// Not in CI: it measures a speed.
const L = require("../lib");
const { CONTROL, list, log, now } = L;

L.run(async () => {
  const n = await L.loneVoter("512m");
  const c = await L.connect();
  await L.mustCommit(
    n,
    list(50, (i) => ({ put: [`Kind${i}`, 1], add_labels: ["Asset"] })),
  );
  for (let k = 0; k < 990; k++)
    await c.must([
      {
        cypher: `CREATE CONSTRAINT FOR (x:${k < 190 ? "Asset" : `Other${k}`}) REQUIRE x.p${k} IS ${k < 2 ? "UNIQUE" : ":: INTEGER"}`,
      },
    ]);
  if (CONTROL) await c.must([{ put: ["Job", 2] }]);
  const change = (i) =>
    i % 2 ? { delete: ["Job", 1] } : { put: ["Job", 1], add_labels: ["Asset"] };
  let count = 0;
  const start = now();
  for (; now() - start < 5000; count += 200)
    await Promise.all(list(200, (i) => c.must([change(i)])));
  const rate = Math.round((1000 * count) / (now() - start));
  log(rate, "commits a second");
  return rate > 2000;
});
