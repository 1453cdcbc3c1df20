// A console on a link that has dropped to 20 KB/s opens 20 more groups, with snapshots of 8 KB. A commit then changes a group that it already had.
// That push and the node's notices wait behind the snapshots, which the client doesn't time, so the group looks live without the commit.
// Good: it doesn't look live 3.5 s after the commit. CONTROL=1 has the same bytes ahead of it as deltas.
// Depends on timing.
const { CONTROL, list, log, now, panelsOnThinLink, run, sleep } = require("../lib");

run(async () => {
  const { write, link, states, watch } = await panelsOnThinLink(21, 8000);
  const others = list(20, (i) => i + 1);
  link.kbPerSecond = 20;
  if (CONTROL) await write(others);
  else for (const i of others) watch(i, () => {});
  await sleep(400);
  const due = await write([0]);
  let liveMs = 0;
  for (const began = now(); states[0].revision < due; await sleep(20)) {
    if (states[0].live) liveMs = now() - began;
    if (now() - began > 60000) throw Error("the push never came");
  }
  log(`the group looked live ${Math.round(liveMs)} ms after a commit that it lacked`);
  return liveMs < 3500;
});
