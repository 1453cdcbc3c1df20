// A label has 300 documents of 2.5 MB (the limit is 16 MiB). Planning "WHERE d.body = ''" samples 256 values of the
// property and holds them all in a map at once, uncounted. One such read, or an explain, runs the node out of heap.
// Good: the read is answered or refused, and the node goes on. CONTROL=1 asks for size(d.body) = 0, which isn't sampled.
// Depends on timing.
const S = require("../lib/stress");
S.run(async () => {
  const [n] = await S.start("512m");
  const c = await S.connect();
  const text = "x".repeat(S.E("CHARS", 2500000));
  for (let i = 0; i < 300; i++) await c.must([{ put: ["Doc", i], set: { body: i + text } }]);
  if (!(await S.alive(n))) throw Error(`the node did not survive the load: ${S.fate(n)}`);
  const query = `MATCH (d:Doc) WHERE ${S.E("CONTROL", 0) ? "size(d.body) = 0" : "d.body = ''"} RETURN d.id`;
  const answer = await S.within(
    90,
    S.E("EXPLAIN", 0) ? c.ask({ op: "explain", members: { m: { query } } }) : c.read(query),
  );
  const ok = await S.alive(n);
  S.log({ answer: S.codeOf(answer), node: S.fate(n) });
  return ok;
});
