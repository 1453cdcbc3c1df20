// An archive is paused while a purge runs. The purge succeeds, and the archive has a lasting gap.
// Right: the purge waits or fails, or there is no gap. CONTROL=1 doesn't pause the archive.
const {
  CONTROL,
  abreast,
  cluster,
  mustCommit,
  optionsFor,
  run,
  sleep,
  startArchive,
} = require("../lib");

run(async () => {
  const [n] = await cluster();
  await mustCommit(n, [{ put: ["Load", 1] }]);
  const archive = await startArchive(...optionsFor(n));
  if (!CONTROL) archive.signal("SIGSTOP");
  await sleep(1000);
  for (const id of [2, 3]) await mustCommit(n, [{ put: ["Load", id] }]);
  const { rc } = await abreast(n, "purge");
  await archive.stop();
  return rc !== 0 || (await abreast(n, "archive", "past", "--once")).rc === 0;
});
