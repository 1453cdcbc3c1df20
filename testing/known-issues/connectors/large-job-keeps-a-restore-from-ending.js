// A job has 3 million Chinese characters of state. A restore sends it as one step, whose JSON is too large, so it never ends.
// Right: an edit is refused, or the restore ends. CONTROL=1 uses Latin letters.
const {
  CONTROL,
  abreast,
  commit,
  mustBeReady,
  mustCommit,
  mustRun,
  optionsFor,
  run,
  startNode,
} = require("../lib");

run(async () => {
  const [from, to] = [startNode(0, [0]), startNode(1, [1])];
  await mustBeReady(from, to);
  await mustCommit(from, [{ put: ["Truck", 1] }], { jobs: [{ put: "sync", token: "a7" }] });
  const text = (CONTROL ? "x" : "漢").repeat(1_000_000);
  for (const key of "abc")
    await commit(from, [], { jobs: [{ edit: "sync", state: { [key]: text } }] });
  await mustRun("backup", "backup", ...optionsFor(from));
  return (await abreast(to, "restore", "backup")).rc === 0;
});
