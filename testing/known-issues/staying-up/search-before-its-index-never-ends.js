// One read joins 2,000 keywords with 500 texts of 100 KB by search(), `at` a revision that is older than the index of words.
// Splitting a text into words counts as one step, so no limit ends the read. It keeps a core busy.
// Good: it gets rows or a refusal within 60 s. CONTROL=1 reads at the newest revision.
// Depends on timing.
// Not in CI: it takes a minute or more.
const { codeOf, connect, CONTROL, list, log, loneVoter, run, within } = require("../lib");

run(async () => {
  await loneVoter("512m");
  const c = await connect();
  await c.load(
    500,
    (i) => ({
      put: ["Log", i],
      set: { text: `pump${i} ${"valve opened, pressure ok; ".repeat(3700)}` },
    }),
    20,
  );
  const { revision } = await c.must(
    list(2000, (i) => ({ put: ["Alert", i], set: { word: `pump${400 + i}` } })),
  );
  await c.must([{ put: ["Other", 1] }]);
  const r = await within(
    60,
    c.read(
      "MATCH (a:Alert) MATCH (d:Log) WHERE search(d.text, a.word) RETURN a.id, count(d)",
      {},
      CONTROL ? {} : { at: revision },
    ),
  );
  log(`the read got ${codeOf(r)}`);
  return r !== "no answer";
});
