// One client sends a few reads with many long members, within every limit. All members of a request are parsed and planned in one
// task, which takes no turn, has no budget and is charged to nobody. As many such requests as the slow lane has threads
// stop every other client's reads and new groups until they are done.
// Good: the costly client waits, and a bystander's one-vertex reads take under 5 s. CONTROL=1 repeats one member's text.
// Depends on timing.
const S = require("../lib/stress");
S.run(async () => {
  await S.start("1g");
  const c = await S.connect();
  const other = await S.bystander();
  const control = S.E("CONTROL", 0);
  const text = (r, m) =>
    `MATCH (n:Report) RETURN ${S.list(900, (i) => `n.p${control ? 0 : r * 1000 + m}_${i}`)}`;
  await other.take();
  const requests = S.list(S.E("REQUESTS", 3), (r) =>
    c.ask({ op: "query", members: S.members(S.E("MEMBERS", 500), (m) => ({ query: text(r, m) })) }),
  );
  const answers = await Promise.all(requests.map((p) => S.within(150, p)));
  const seen = await other.take();
  S.log({ answers: S.tally(answers), bystander: seen });
  S.log({ longestReadMs: seen.read.max, longestOpenMs: seen.open.max });
  return seen.read.max < 5000;
});
