// With 1,000 jobs, each commit with a step copies and weighs all of them, so a burst of such commits holds up all others.
// Right: other clients go on. CONTROL=1 has one job.
// Depends on timing.
const {
  CONTROL,
  cluster,
  connect,
  jvm,
  leavesOthersServed,
  list,
  mustCommit,
  run,
} = require("../lib");

run(async () => {
  const [n] = await cluster({ java: jvm("512m") });
  const c = await connect();
  const move = (position) =>
    c.commit([{ put: ["Truck", position] }], { jobs: [{ edit: "sync", position }] });
  const burst = () => Promise.all(list(5000, move));
  await mustCommit(n, [], { jobs: [{ put: "sync", token: "a7" }] });
  await burst();
  const state = Object.fromEntries(list(100, (k) => [`t${k}`, "123"]));
  if (!CONTROL)
    await mustCommit(n, [], {
      jobs: list(999, (i) => ({ put: `tenant-${i}`, token: "t", state })),
    });
  return leavesOthersServed(n, 2500, burst);
});
