// Release 0.8.0 stores 440,000 places on the earth, which a client has spelt with `x`, `y` and `srid`. An export spells them with `longitude` and
// `latitude`, which passes 16 MiB. So it leaves the value out, and exits with 1.
// Good: the export is whole. CONTROL=1 stores 100,000 places.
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
  const places = Array(CONTROL ? 100000 : 440000).fill({ $point: { x: 1, y: 2, srid: 4326 } });
  await mustCommit(node, [{ put: ["Track", 1], set: { places } }]);
  await mustBeReady(await upgrade(node));
  const { rc, text } = await runAgainst(node, "export", "graph.jsonl");
  if (rc && !text.includes("Left out")) throw Error("the export failed for another reason");
  return rc === 0;
});
