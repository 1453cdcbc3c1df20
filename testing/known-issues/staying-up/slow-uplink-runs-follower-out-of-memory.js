// Three voters with 256 MiB of heap. Four writers send commits of 4.5 MB through a follower, one at a time each, and send one again if its outcome is unknown.
// The follower's way to the leader then slows to 1 Mbit/s. The follower gives each commit up after 10 s and takes the next, but the given-up bytes stay in its link.
// Good: the follower stays up, whatever it answers. CONTROL=1 leaves the link fast.
// Depends on timing.
// Not in CI: it takes a minute or more.
const {
  CONTROL,
  fate,
  largeWriters,
  leader,
  log,
  run,
  SLOW_FEED,
  smallNetwork,
  tally,
  within,
} = require("../lib");

run(async () => {
  const net = await smallNetwork("256m", [0, 1, 2]);
  const all = net.nodes;
  const first = await leader(all);
  const follower = all.find((n) => n !== first);
  if (!CONTROL) net.set([`${follower.i}>${first.i}`], SLOW_FEED);
  const { answers } = largeWriters(follower, { count: 4, bytes: 4.5e6, restMs: 2000 });
  await within(110, follower.gone);
  if (all.some((n) => n !== follower && !n.up)) throw Error("another voter has ended");
  log({ answers: tally(answers), follower: fate(follower) });
  return follower.up;
});
