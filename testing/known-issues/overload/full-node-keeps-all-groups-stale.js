// A node needs about 2 s to bring its groups forward. It ends none, and no limit is set, so all stay stale where half could be live.
// Right: after 40 s a quarter are live. CONTROL=1 keeps the commits to a few rows.
// Not in CI: it needs quiet cores.
const { CONTROL, controlRoom, drives, lately, observe, run } = require("../lib");

run(async () => {
  let among = 400;
  const scene = await controlRoom((i) => drives(i, 50, Math.round(among)));
  await scene.settleAt(800);
  let fullSince;
  const samples = await observe(CONTROL ? 20 : 120, scene, ({ second, ageMs, groups, refused }) => {
    if (ageMs > 1300) fullSince ??= second;
    // This keeps the lag between the bar for a live group and the one for ending groups, on any machine.
    const growth = ageMs > 2600 ? 0.8 : ageMs > 1700 ? 1 : fullSince ? 1.1 : 1.5;
    if (!CONTROL && groups >= 400 && !refused) among = Math.min(60000, among * growth);
    return second - fullSince > 56;
  });
  if (!CONTROL && !fullSince) throw Error("the node never was full");
  return lately(samples, "live") >= 100;
});
