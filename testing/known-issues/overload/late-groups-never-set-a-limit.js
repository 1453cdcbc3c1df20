// Commits keep their rate, but change more rows. The node's measure of lag ends at 2 s, and the leader waits for 3, so it never sets a limit.
// Right: it does before most groups have been 3 s behind for 6 s. CONTROL=1 leaves the commits as they were.
// Not in CI: it needs quiet cores.
const { CONTROL, controlRoom, drives, observe, run } = require("../lib");

run(async () => {
  let rows = 1;
  const scene = await controlRoom((i) => drives(i, rows));
  await scene.settleAt(800);
  if (!CONTROL) rows = 50;
  const samples = await observe(26, scene, ({ hasLimit, refused }) => hasLimit || refused > 0);
  return samples.filter(({ ageMs }) => ageMs > 3000).length < 3;
});
