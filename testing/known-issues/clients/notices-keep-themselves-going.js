// A client with 200 groups is on a link of 6 KB/s. Five commits change every group, and then nothing is written.
// The notices of lag alone keep the link full, which makes every group lag, which brings more notices.
// Good: all groups are live within 70 s. CONTROL=1 has more bytes of pushes, in 50 groups.
// Depends on timing.
// Not in CI: it takes over a minute.
const { CONTROL, log, panelsOnThinLink, run, sleep, until } = require("../lib");

run(async () => {
  const [groups, bytes] = CONTROL ? [50, 800] : [200, 50];
  const { write, link, states } = await panelsOnThinLink(groups, bytes);
  link.kbPerSecond = 6;
  let last = 0;
  for (let i = 0; i < 5; i++, await sleep(500)) last = await write();
  const caughtUp = () => states.filter((state) => state.revision >= last);
  const live = () => caughtUp().filter((state) => state.live);
  const recovered = await until(() => live().length === groups, 70000);
  log(`${caughtUp().length} groups have the last commit, and ${live().length} of those are live`);
  return !!recovered;
});
