// Release 0.7.0 grows a cluster from two voters to five. The first two are put back to when they were two, and wrongly called current.
// While the others are out of reach, they acknowledge commits that the cluster doesn't keep.
// Good: they acknowledge nothing. With CONTROL=1 nobody calls them current.
// Its scene depends on timing.
const { CONTROL, callCurrent, grownFromTwo, log, run } = require("../lib");

run(async () => {
  const { pair, others, putBack, refunds } = await grownFromTwo();
  for (const n of others) n.signal("SIGSTOP");
  putBack();
  if (!CONTROL) pair.forEach(callCurrent);
  const revisions = await refunds();
  log(`after 20 payments, the pair acknowledged the revisions [${revisions}]`);
  return revisions.length === 0;
});
