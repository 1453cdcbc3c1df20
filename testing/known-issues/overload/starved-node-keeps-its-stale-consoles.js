// One of two nodes gets little CPU time. It applies commits in time, but its groups fall far behind, and nothing moves them.
// Right: after 45 s, nine in ten are within 3 s. CONTROL=1 starves no node.
// Not in CI: it needs quiet cores.
const { CONTROL, controlRoom, drives, lately, observe, run, starve } = require("../lib");

run(async () => {
  const scene = await controlRoom((i) => drives(i, 10), { replicas: 1 });
  await scene.settleAt(0.45 * (await scene.room()));
  if (!CONTROL) {
    let share = 0.1;
    const setShare = starve(scene.nodes[1], share);
    await observe(40, scene, ({ tailAgeMs }) => {
      share *= 0.85;
      setShare(share);
      return tailAgeMs > 3000;
    });
  }
  return lately(await observe(60, scene), "tailAgeMs") < 3000;
});
