// One console's groups run a small node out of heap at once (by refused-views-keep-memory.js, so mending that mends this too).
// The client holds a query back only if it heard from the node half a second after sending it, so it takes the groups
// straight to the other nodes, and kills them all.
// Good: no node dies within 9 s of another. CONTROL=1 has a short text.
// Depends on timing.
const S = require("../lib/stress");
S.run(async () => {
  const { connect } = await require("../lib/large-client")();
  const voters = await S.cluster({
    voters: 1,
    java: `-Xmx${S.E("HEAP", "192m")} -XX:ActiveProcessorCount=4`,
    args: ["--graph-mib", "500"],
  });
  const replicas = await Promise.all(
    [1, 2, 3].map((i) =>
      S.replica(i, { java: `-Xmx${S.E("HEAP", "192m")} -XX:ActiveProcessorCount=4` }),
    ),
  );
  const c = await S.connect();
  const deaths = [];
  await c.must([
    { put: ["Map", 1], set: { svg: "x".repeat(S.E("CONTROL", 0) ? 100 : S.E("CHARS", 7000000)) } },
  ]);
  const query = "MATCH (m:Map {id: 1}) RETURN m.svg, $layer";
  const client = connect(
    replicas.map((n) => n.url),
    { followHints: false },
  );
  const t = S.now();
  for (const n of replicas) n.gone.then(() => deaths.push(Math.round(S.now() - t)));
  for (let layer = 0; layer < 200; layer++)
    client.watch(
      { m: { query, params: { layer } } },
      () => {},
      () => {},
    );
  await S.sleep(45000);
  client.close();
  const quick = deaths.filter((ms, i) => i > 0 && ms - deaths[i - 1] < 9000).length;
  S.log({ replicasDiedAtMs: [...deaths], diedWithin9sOfAnother: quick, voter: S.fate(voters[0]) });
  return quick === 0;
});
