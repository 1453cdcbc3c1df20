// An archive stored a driver 40 days ago, and goes on today after a gap. With --keep 30d it holds the old span for 30 more days.
// Right: its files lack the name. CONTROL=1 has it come back 39 days ago too.
// Its scene depends on timing.
const {
  CONTROL,
  ERASED_NAME,
  abreast,
  dir,
  filesHolding,
  mustBeReady,
  mustCommit,
  mustRun,
  optionsFor,
  run,
  shiftedClock,
  storeDriver,
  unstartedNode,
} = require("../lib");

run(async () => {
  const n = unstartedNode(0);
  async function startDaysAgo(days) {
    await n.stop("SIGTERM");
    Object.assign(process.env, shiftedClock(`-${days}d`));
    await mustBeReady(n.start([0]));
  }
  const archive = (...more) => abreast(n, "archive", "past", "--once", ...more);
  await startDaysAgo(40);
  await storeDriver(n);
  await archive();
  await mustCommit(n, [{ delete: ["Driver", 17] }]);
  await archive();
  for (const days of CONTROL ? [39, 0] : [0]) {
    await startDaysAgo(days);
    await mustCommit(n, [{ put: ["Driver", days] }]);
    await mustRun("purge", ...optionsFor(n));
    for (let round = 0; round < 2; round++) await archive("--keep", "30d");
  }
  return filesHolding(`${dir()}/past`, ERASED_NAME).length === 0;
});
