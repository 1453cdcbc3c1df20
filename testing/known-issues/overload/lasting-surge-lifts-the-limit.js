// After 15 s of lag in a surge, a node reports none. The leader lifts its limit, and the node ends most of its groups.
// Right: 40 s into the surge, most groups are within 3 s. CONTROL=1 has no surge.
// Not in CI: it needs quiet cores.
const { CONTROL, controlRoom, drives, lately, observe, run } = require("../lib");

run(async () => {
  const scene = await controlRoom((i) => drives(i, 10));
  const room = await scene.room();
  await scene.settleAt(0.3 * room);
  if (!CONTROL) scene.writer.rate = 8 * room;
  return lately(await observe(60, scene), "ageMs") < 3000;
});
