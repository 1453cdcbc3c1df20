// One console saves a draft of 15 KB in a loop, by a named write that returns what it stored. The graph doesn't grow.
// What commits return is kept for a minute, in one table for the whole cluster, of which no subject has a share.
// Within seconds it is full, and every other tenant's named writes get "overloaded", on every node, until the minute is over.
// Good: the console that fills it waits, and other subjects' small writes go on. CONTROL=1 saves as often, and returns only the id.
// Depends on timing.
const A = require("../lib/tenants");
A.run(async () => {
  const nodes = await A.cluster({ voters: 3, args: ["--graph-mib", `${A.E("GRAPH_MIB", 512)}`] });
  await A.define(nodes[0], {
    save: {
      console: true,
      do: [
        {
          cypher: `MERGE (d:Draft {id: $auth.sub}) SET d.text = $text RETURN ${A.CONTROL ? "d.id" : "d"}`,
        },
      ],
    },
    book: {
      console: true,
      do: [{ cypher: "MERGE (t:Truck {id: $auth.carrier}) SET t.booked = $at" }],
    },
  });
  const ann = await A.connect(nodes[0], A.token("console", "ann", { carrier: "bolt" }));
  const bob = await A.connect(nodes[1], A.token("console", "bob", { carrier: "acme" }));
  const start = A.now();
  const end = start + 80000;
  const text = "x".repeat(15000);
  let seq = 0;
  let saved = 0;
  let longest = 0;
  let last = start;
  const saving = Promise.all(
    [0, 1, 2, 3].map(async () => {
      while (A.now() < end && !(A.CONTROL && saved > 10000))
        if ((await ann.call("save", { text }, { writer: "page", seq: ++seq })).op === "committed")
          saved++;
    }),
  );
  const outcomes = [];
  for (let i = 1; A.now() < end; i++, await A.sleep(250)) {
    const r = await bob.call("book", { at: i }, { writer: "page", seq: i });
    outcomes.push(r.code ? `${r.code}: ${r.message}` : "committed");
    longest = Math.max(longest, A.now() - last);
    if (!r.code) last = A.now();
  }
  await saving;
  A.log({
    annSaved: saved,
    bob: A.count(outcomes),
    bobLongestWithNoCommitSeconds: Math.round(longest / 1000),
  });
  return longest < 10000;
});
