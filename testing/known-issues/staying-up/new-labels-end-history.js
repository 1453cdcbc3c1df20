// Once over 16,384 labels or edge types are unused, a new one takes the number of the one that has been unused longest, and history
// before that one's last use ends at once. So a revision that is a moment old can't be read, and a change feed from it ends.
// Good: it can be read for 60 s. CONTROL=1 leaves fewer labels unused.
const { connect, CONTROL, log, loneVoter, run } = require("../lib");

run(async () => {
  await loneVoter("512m");
  const c = await connect();
  const labels = CONTROL ? 16000 : 18000;
  await c.load(labels, (i) => ({ put: [`Batch${i}`, 0] }));
  const { revision } = await c.must([{ put: ["Load", 1] }]);
  await c.load(labels, (i) => ({ delete: [`Batch${i}`, 0] }));
  await c.must([{ put: ["Fresh", 0] }]);
  const rows = await c.read("MATCH (l:Load) RETURN l.id", {}, { at: revision });
  log(`at ${revision}:`, rows);
  return JSON.stringify(rows) === "[[1]]";
});
