// A named write tests `l.note IS NOT NULL` beside a permission that is a subquery. That is a flag, so it goes first, but a write pays for the
// size of each value that it reads. So another tenant's long notes make the write too_expensive, and a console that lists one hidden id and
// fills the budget learns the length of that note. docs/names.md says that only the number of rows that pass the flag shows.
// Good: the write commits, and the two hidden rows cost the same. CONTROL=1 has a comparison, which waits, in place of the flag.
const A = require("../lib/tenants");
A.run(async () => {
  const [node] = await A.cluster();
  const w = await A.connect(node, A.token("write"));
  const may = "EXISTS { (:User {id: $auth.sub})-[:MAY_SEE]->()<-[:AT]-(l) }";
  const test = A.CONTROL ? "l.note <> ''" : "l.note IS NOT NULL";
  const write = (where) => ({ cypher: `MATCH (l:Load) WHERE ${where} SET l.seen = true` });
  await A.define(node, {
    all: { console: true, do: [write(`(${test} AND ${may}) OR $auth.sub = 'root'`)] },
    some: {
      console: true,
      do: [
        { cypher: "RETURN reduce(s = 0, x IN range(1, $n) | s + 1)" },
        write(`l.id IN $ids AND ${test} AND ${may}`),
      ],
    },
  });
  const load = (id, depot, length) =>
    w.must([
      { put: ["Load", id], set: { note: "x".repeat(length) } },
      { link: [["Load", id], "AT", ["Depot", depot]] },
    ]);
  await w.must([
    { put: ["User", "ann"] },
    { put: ["Depot", "own"] },
    { put: ["Depot", "other"] },
    { link: [["User", "ann"], "MAY_SEE", ["Depot", "own"]] },
  ]);
  await load(0, "own", 5);
  await load(1, "other", 1000);
  await load(2, "other", 50000);
  const ann = await A.connect(node, A.token("console", "ann"));
  const call = async (name, params) => {
    const r = await ann.call(name, params);
    if (r.code && r.code !== "too_expensive") throw Error(JSON.stringify(r));
    await A.sleep(150);
    return r.code ?? r.op;
  };
  const left = [];
  for (const id of [1, 2]) {
    let n = 0;
    for (let step = 1 << 21; step > 0; step >>= 1)
      if ((await call("some", { ids: [id], n: n + step })) === "committed") n += step;
    left.push(n);
  }
  A.log("steps left after a hidden note of 1,000 and of 50,000 characters:", left);
  const before = await call("all");
  for (let id = 3; id < A.E("ROWS", 400); id++) await load(id, "other", 100000);
  const after = await call("all");
  A.log(`ann's write: ${before}, and after the other tenant has stored long notes: ${after}`);
  return left[0] === left[1] && after === "committed";
});
