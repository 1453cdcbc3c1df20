// Nothing is committed after the time that --until names. The undo is refused for good, though the archive has the cluster's last revision.
// Right: the write is undone. CONTROL=1 makes an unrelated commit first.
const { CONTROL, abreast, cluster, mustCommit, run, sleep } = require("../lib");

run(async () => {
  const [n] = await cluster();
  await mustCommit(n, [{ put: ["Patient", 1] }]);
  await abreast(n, "archive", "past", "--once");
  const { time } = await mustCommit(n, [{ delete: ["Patient", 1] }]);
  await sleep(2000);
  if (CONTROL) await mustCommit(n, [{ put: ["Other", 1] }]);
  await abreast(n, "archive", "past", "--once");
  const at = (ms) => new Date(time + ms).toISOString();
  return (await abreast(n, "undo", "past", "--after", at(-1), "--until", at(1000))).rc === 0;
});
