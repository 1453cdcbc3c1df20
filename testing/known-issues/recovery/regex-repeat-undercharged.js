// A regular expression is charged by the length of its text, but runs in time of its program, which a counted repeat
// makes hundreds of times longer. A commit with one holds the log, and so all other commits, for many seconds
// (the manual: a whole budget takes 10 to 100 ms). A runaway read with one takes as much longer to be ended.
// Good: a bystander's commits wait under 2 s. CONTROL=1 spends the same budget with no counted repeat.
const S = require("../lib/stress");
S.run(async () => {
  const voters = await S.start("1g", { voters: 3 });
  const c = await S.connect();
  const other = await S.bystander();
  await c.load(3000, (i) => ({ put: ["Doc", i], set: { body: "lorem ipsum ".repeat(500) } }), 500);
  const terms = async () =>
    Math.max(...(await Promise.all(voters.map((n) => n.metrics()))).map((m) => m.raft_term));
  const before = await terms();
  const re = S.E("CONTROL", 0) ? ".*[a-z]x" : ".*.{999}";
  await other.take();
  const cypher = "UNWIND $ids AS id MATCH (d:Doc {id: id}) WHERE d.body =~ $re SET d.long = true";
  const answer = await S.within(
    120,
    c.commit([{ cypher, params: { re, ids: S.list(100000, (i) => i % 3000) } }]),
  );
  await S.sleep(2000);
  const seen = await other.take();
  const t = S.now();
  const read = S.E("READ", 0)
    ? await S.within(150, c.read("MATCH (d:Doc) WHERE d.body =~ $re RETURN count(*)", { re }))
    : undefined;
  S.log({
    answer: S.codeOf(answer),
    elections: (await terms()) - before,
    errors: seen.errors,
    groupEnded: seen.ended,
    read,
    readMs: read && Math.round(S.now() - t),
  });
  S.log({ longestCommitWaitMs: seen.ack.max });
  return seen.ack.max < 2000;
});
