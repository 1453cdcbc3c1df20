// All 65,536 labels were in use a moment ago. A new one takes the number of an unused one, and history before that one's last use ends at once.
// So a revision that is seconds old can't be read.
// Good: it can. CONTROL=1 uses 60,000 labels.
// Its scene depends on timing.
const { connect, CONTROL, log, loneVoter, mustCommit, run, settle } = require("../lib");

run(async () => {
  const node = await loneVoter("1g", {
    args: ["--graph-mib", "4000", "--history-seconds", "3600"],
  });
  await mustCommit(node, [{ put: ["Load", 1] }]);
  const c = await connect();
  const others = CONTROL ? 59999 : 65535;
  await c.load(others, (i) => ({ put: [`Batch${i}`, 0] }));
  const { revision } = await c.must([{ put: ["Load", 1], set: { tons: 5 } }]);
  await c.load(others, (i) => ({ delete: [`Batch${i}`, 0] }));
  const readOld = () => settle(() => c.read("MATCH (l:Load) RETURN l.tons", {}, { at: revision }));
  if ((await readOld()).code) throw Error("history ended before the new label");
  await c.must([{ put: ["Fresh", 0] }]);
  const rows = await readOld();
  log(`at ${revision}:`, rows);
  return JSON.stringify(rows) === "[[5]]";
});
