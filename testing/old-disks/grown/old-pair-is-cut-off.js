// Release 0.7.0 grows a cluster from two voters to five, and it is upgraded. The first two machines are then put back to when they were two,
// with their old --voters, while the other three are out of reach.
// Good: the pair acknowledges nothing that the cluster then lacks. CONTROL=1 restarts the pair on its present disks.
// Its scene depends on timing.
const { CONTROL, grownFromTwo, leader, log, read, run, until } = require("../../known-issues/lib");

run(async () => {
  const { others, putBack, refunds } = await grownFromTwo();
  await leader(others);
  for (const n of others) n.signal("SIGSTOP");
  if (!CONTROL) putBack();
  const given = await refunds();
  for (const n of others) n.signal("SIGCONT");
  const counts = await until(
    async () =>
      (await read(others[0], "RETURN COUNT { (:Payment) }, COUNT { (:Refund) }")).rows?.[0],
    40000,
  );
  if (!counts)
    throw Error(`the majority does not answer:\n${others.map((n) => n.tail(12)).join("\n\n")}`);
  log(
    `after 20 payments, the pair acknowledged refunds at revisions [${given}]; the cluster holds ${counts[0]} payments and ${counts[1]} refunds`,
  );
  return counts[0] === 20 && counts[1] >= given.length;
});
