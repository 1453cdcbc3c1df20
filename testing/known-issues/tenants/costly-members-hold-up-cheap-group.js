// On a node whose views fill its memory, six costly members with large results follow a commit, one after the other.
// Another client's cheap group, whose result is over a thirty-second of that memory, waits in the same line for seconds.
// Good: that group gets each push within a second. CONTROL=1 leaves the node half empty.
// Depends on timing.
// Not in CI: it takes over 30 s.
const {
  connect,
  CONTROL,
  list,
  log,
  loneVoter,
  now,
  percentile,
  run,
  sleep,
  until,
} = require("../lib");

const COSTLY =
  "MATCH (r:Rate {id: 1}), (d:Doc) RETURN d.text, reduce(s = d.id, x IN range(1, 1800) | s + x * r.n) + $k";

run(async () => {
  const node = await loneVoter("512m");
  const c = await connect();
  const text = (i, length) => `${i}`.padEnd(length, "x");
  await c.load(3000, (i) => ({ put: ["Load", i], set: { note: text(i, 2000), n: 0 } }), 1000);
  await c.load(5000, (i) => ({ put: ["Doc", i], set: { text: text(i, 1000) } }), 1000);
  await c.load(100, (i) => ({ put: ["Other", i], set: { text: text(i, 10000) } }));
  await c.must([{ put: ["Rate", 1], set: { n: 1 } }]);
  const open = async (...member) => (await connect()).watch(...member).ready;

  const sentAt = new Map();
  const delays = [];
  const cheap = await open("MATCH (l:Load) RETURN l.id, l.note, l.n ORDER BY l.id", {}, (group) => {
    for (const [n, at] of sentAt)
      if (n <= group.rows.m[0][2] && sentAt.delete(n)) delays.push(now() - at);
  });
  const costly = [];
  for (let k = 0; k < 6; k++) costly.push(await open(COSTLY, { k }));
  for (let k = 1; k < (CONTROL ? 1 : 1000); k++)
    if ((await open("MATCH (o:Other) WHERE o.id <> $k RETURN o.text", { k: -k })).error) break;
  log(`views take ${(await node.metrics()).view_bytes >> 20} MiB`);

  let n = 0;
  const timer = setInterval(() => {
    sentAt.set(++n, now());
    c.commit(list(10, (i) => ({ put: ["Load", i], set: { n } })));
  }, 50);
  await sleep(2000);
  const quietMs = percentile(delays.splice(0), 1);
  for (let rate = 2; rate < 5; rate++, await sleep(500)) {
    const { revision } = await c.must([{ put: ["Rate", 1], set: { n: rate } }]);
    await until(() => costly.every((group) => group.error || group.revision >= revision));
  }
  clearInterval(timer);
  await until(() => sentAt.size === 0, 30000, "the cheap group to catch up");
  if ([cheap, ...costly].some((group) => group.error)) throw Error("a group has ended");
  const longestMs = percentile(delays, 1);
  log(
    `the cheap group was up to ${quietMs} ms late by itself, and ${longestMs} ms beside the costly ones`,
  );
  return longestMs < 1000;
});
