// One client watches 300 text searches on a label, and a commit then changes 20,000 of its vertices. The searches'
// conditions are tested during routing, on the coordinator's turn, where no budget or account applies. Every other
// group on the node gets no push until that ends, and no new group opens, though they read other data.
// Good: a costly member delays only its own groups, so a bystander's pushes stay under 8 s (they take milliseconds).
// CONTROL=1 does the same work after an UNWIND, where routing doesn't test it.
// Depends on timing.
const S = require("../lib/stress");
S.run(async () => {
  await S.start("1g");
  const c = await S.connect();
  const writer = await S.connect();
  const other = await S.bystander();
  const loads = S.E("LOADS", 20000);
  await writer.load(loads, (i) => ({ put: ["Load", i], set: { note: "" } }));
  const query = S.E("CONTROL", 0)
    ? "MATCH (l:Load) UNWIND [l.note] AS note WITH l, note WHERE note =~ $words RETURN l.id"
    : "MATCH (l:Load) WHERE l.note =~ $words RETURN l.id";
  const groups = S.list(S.E("SEARCHES", 300), (i) =>
    c.watch(query, { words: `(?i).*(urgent|late|order ${i}x).*` }),
  );
  await Promise.all(groups.map((g) => g.ready));
  await other.take();
  const note = "the quick brown fox jumps over the lazy dog ".repeat(4);
  await writer.must(S.list(loads, (i) => ({ put: ["Load", i], set: { note: note + i } })));
  await S.sleep(S.E("SECONDS_WATCHED", 40) * 1000);
  const seen = await other.take();
  S.log({ searches: S.tally(groups), bystander: seen });
  S.log({ longestPushDelayMs: seen.push.max });
  return seen.push.max < 8000 && !seen.ended;
});
