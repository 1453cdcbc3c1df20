// A lone voter has 256 MiB of heap and 12 cores. One client overwrites one property of 10 MB, one commit at a time. Another sends short Cypher
// commits, one at a time, that test whether the property is there, and has eight groups of one short row that test the same. No fault is needed.
// Each thread that has ever read the property keeps a buffer of its size, which nothing counts or frees, so the node ends with an OutOfMemoryError.
// Good: the node stays up. It may refuse commits or end groups. With CONTROL=1 all test a short property.
// Depends on timing.
const { connect, CONTROL, fate, log, loneVoter, now, run, sleep, within } = require("../lib");

run(async () => {
  const n = await loneVoter("256m", {
    cores: 12,
    args: ["--graph-mib", "1024", "--history-mib", "64"],
  });
  const writer = await connect();
  const reader = await connect();
  const text = "x".repeat(1e7);
  const property = CONTROL ? "n" : "text";
  const cypher = `MATCH (d:Doc {id: 1}), (o:Doc {id: 2}) WHERE toString(d.${property}) STARTS WITH 'y' SET o.seen = true`;
  await writer.must([{ put: ["Doc", 1], set: { n: 0, text } }, { put: ["Doc", 2] }]);
  for (let i = 0; i < 8; i++)
    reader.watch(`MATCH (d:Doc {id: 1}) RETURN d.${property} IS NULL, ${i}`);
  let made = 1;
  for (const end = now() + 60000; made < 25 && n.up && now() < end; await sleep(150)) {
    for (let i = 0; i < 9; i++) await reader.commit([{ cypher }]);
    const answer = await writer.commit([{ put: ["Doc", 1], set: { n: made, text: made + text } }]);
    if (!answer.code) made++;
  }
  await within(1, n.gone);
  log(`after ${made} commits the node ${fate(n)}`);
  return n.up;
});
