// In a lasting surge a node paces nearly all its groups, and counts those as on time. So no limit holds, and they stay far behind.
// Right: most are within 3 s, or the node ends groups to make room. CONTROL=1 has no surge.
// Not in CI: it needs quiet cores.
const { CONTROL, controlRoom, drives, lately, observe, run } = require("../lib");

run(async () => {
  const scene = await controlRoom((i) => drives(i, 10), {
    query: "MATCH (t:Truck) WHERE (t.km + $k) % 7 = 0 RETURN count(t)",
  });
  await scene.settleAt(60);
  if (!CONTROL) scene.writer.rate = 3000;
  const samples = await observe(64, scene);
  return lately(samples, "ageMs") <= 3000 || lately(samples, "groups") < 400;
});
