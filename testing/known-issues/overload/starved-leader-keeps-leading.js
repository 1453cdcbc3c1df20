// The leader gets only a small share of its CPU time, and keeps leading, so commits wait beside two idle voters.
// Right: that lasts for under 30 s. CONTROL=1 starves a follower.
// Not in CI: it needs quiet cores.
const {
  CONTROL,
  drivesByStatement,
  loadTrucks,
  observe,
  rawWriter,
  run,
  sleep,
  smallCluster,
  starve,
} = require("../lib");

run(async () => {
  const { nodes, lead, others } = await smallCluster(3);
  await loadTrucks(lead);
  const victim = CONTROL ? others[0] : lead;
  const writer = await rawWriter(
    nodes.filter((n) => n !== victim),
    drivesByStatement,
  );
  const rate = 0.5 * (await writer.capacity(200));
  writer.rate = rate;
  await sleep(12000);
  let share = 0.25;
  const setShare = starve(victim, share);
  const isShort = ({ perSecond, waitMs }) => perSecond < 0.8 * rate || waitMs > 500;
  const samples = await observe(90, { writer, nodes }, (sample, all) => {
    if (!isShort(sample)) share = Math.max(0.02, 0.85 * share);
    setShare(share);
    return all.filter(isShort).length === 15;
  });
  return samples.filter(isShort).length < 15;
});
