// Work in the log that has no share of its time, so that one client holds up everyone's commits.
// PART=text (the default): 3,000 tiny commits each read a 15 MB text in Cypher. It is decoded before its cost is known,
//   even while the share is used up. PART=list does the same with a list of long texts.
// PART=hub: 3,000 commits whose guard searches a hub of 500,000 edges, and holds.
// PART=restart: after a restart, the first lookup by property rebuilds the index of 6 million vertices in one go.
// Good: a bystander's commits wait under 2 s. CONTROL=1 has short values, a small hub, or no restart.
const S = require("../lib/stress");
S.run(async () => {
  const [n] = await S.start("1g");
  const part = S.E("PART", "text");
  const control = S.E("CONTROL", 0);
  let c = await S.connect();
  let send;
  if (part === "hub") {
    const edges = control ? 50 : 500000;
    await c.must([{ put: ["Hub", 1] }]);
    await c.load(
      edges,
      (i) => [{ put: ["Item", i] }, { link: [["Item", i], "AT", ["Hub", 1]], set: { slot: i } }],
      50000,
    );
    send = () =>
      S.list(3000, () =>
        c.commit([{ put: ["Log", 1] }], {
          if: [{ exists: [null, "AT", ["Hub", 1]], with: { slot: edges - 1 } }],
        }),
      );
  } else if (part === "restart") {
    await c.load(6000000, (i) => ({ put: ["Item", i], set: { code: `c${i}` } }), 100000);
    send = () => [c.commit([{ cypher: "MATCH (i:Item {code: 'c5'}) SET i.seen = true" }])];
    while (S.codeOf(await send()[0]) === "overloaded");
    if (!control) {
      // A later checkpoint keeps the lookup out of the log that is replayed.
      const before = S.fs.readFileSync(n.log, "utf8").split("checkpoint of").length;
      const pad = "x".repeat(8e6);
      for (
        let i = 0;
        i < 200 && S.fs.readFileSync(n.log, "utf8").split("checkpoint of").length < before + 2;
        i++
      )
        await c.must([{ put: ["Pad", 1], set: { pad: i + pad } }]);
      await n.stop("SIGTERM");
      n.start();
      await S.ready(n);
      c = await S.connect();
    }
  } else {
    const piece = (k) => "é".repeat(control ? 1 : k);
    await c.must([
      {
        put: ["Doc", 1],
        set: { body: part === "list" ? S.list(7500, () => piece(1000)) : piece(7500000) },
      },
    ]);
    send = () =>
      S.list(3000, () =>
        c.commit([{ cypher: "MATCH (d:Doc {id: 1}) SET d.length = size(d.body)" }]),
      );
  }
  const other = await S.bystander();
  await other.take();
  const answers = await Promise.all(send().map((p) => S.within(100, p)));
  await S.sleep(500);
  const seen = await other.take();
  S.log({ part, answers: S.tally(answers), bystanderErrors: seen.errors, groupEnded: seen.ended });
  S.log({ longestCommitWaitMs: seen.ack.max });
  return seen.ack.max < 2000;
});
