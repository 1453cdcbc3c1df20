// Release 0.7.0 grows a cluster from two voters to five, and it is upgraded. The first two machines are then put back to when they were two,
// with their old --voters, while the other three are out of reach.
// Good: the pair acknowledges nothing that the cluster then lacks, and none of the three exits. CONTROL=1 restarts the pair on its present disks.
// Its scene depends on timing.
const { CONTROL, grownFromTwo, leader, log, read, run, until } = require("../../known-issues/lib");

run(async () => {
  const { pair, others, putBack, refunds } = await grownFromTwo();
  await leader(others);
  for (const n of others) n.signal("SIGSTOP");
  if (!CONTROL) putBack();
  const given = await refunds();
  for (const n of others) n.signal("SIGCONT");
  let answer;
  const counts = await until(async () => {
    answer = await read(others[0], "RETURN COUNT { (:Payment) }, COUNT { (:Refund) }");
    return answer.rows?.[0];
  }, 40000);
  if (!counts) {
    for (const n of [...pair, ...others]) log(`voter ${n.i}, ${n.exit ?? "up"}:\n${n.tail(12)}\n`);
    if (others.some((n) => !n.up)) return false;
    throw Error(`the majority does not answer: ${answer.code}`);
  }
  log(
    `after 20 payments, the pair acknowledged refunds at revisions [${given}]; the cluster holds ${counts[0]} payments and ${counts[1]} refunds`,
  );
  return counts[0] === 20 && counts[1] >= given.length;
});
