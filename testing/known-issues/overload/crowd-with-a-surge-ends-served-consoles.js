// More groups and more commits come in the same second. The leader leaves a crowd to the nodes, and they leave a surge to the leader.
// Right: the old groups stay within 5 s, or a limit comes in that time. CONTROL=1 has no crowd.
// Not in CI: it needs quiet cores, and strikes only now and then.
const { CONTROL, controlRoom, drives, observe, run, watchTotals } = require("../lib");

run(async () => {
  const scene = await controlRoom((i) => drives(i, 10), { desks: 520 });
  const room = await scene.room();
  await scene.settleAt(0.3 * room);
  if (!CONTROL) await watchTotals(scene.nodes, 120, { first: 400 });
  scene.writer.rate = 4 * room;
  const samples = await observe(22, scene);
  return (
    samples.some(({ hasLimit, second }) => hasLimit && second <= 5) ||
    samples.every(({ ageMs }) => ageMs < 5000)
  );
});
