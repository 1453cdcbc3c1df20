// Release 0.8.0 stores 780,000 durations, which a client has spelt in weeks. An export spells them in days, which passes 16 MiB.
// So it leaves the value out, and exits with 1.
// Good: the export is whole. CONTROL=1 stores 100,000 durations.
// Not in CI: it needs a heap of 2 GiB.
const {
  CONTROL,
  loneVoter,
  mustBeReady,
  mustCommit,
  release,
  run,
  runAgainst,
  upgrade,
} = require("../lib");

run(async () => {
  const node = await loneVoter("2g", { launcher: release("0.8.0") });
  const leases = Array(CONTROL ? 100000 : 780000).fill({ $duration: "P99W" });
  await mustCommit(node, [{ put: ["Fleet", 1], set: { leases } }]);
  await mustBeReady(await upgrade(node));
  const { rc, text } = await runAgainst(node, "export", "graph.jsonl");
  if (rc && !text.includes("Left out")) throw Error("the export failed for another reason");
  return rc === 0;
});
