// After a run of refused commits with no accepted one, an idle node refuses every new subscription with `overloaded` ("it takes longer
// than this node keeps history"), until some commit is accepted. Reads work. What the refused commits wrote and took back has filled the
// history, the newest revision has been pinned anew, and the coordinator still holds the old pin of that same revision.
// Good: a subscription is served.
// CONTROL=1 has one small commit accepted after the refusals.
// Depends on timing.
const { E, log, cluster, connect, run, sleep } = require("../lib/harness");
run(async () => {
  const [_node] = await cluster({
    java: "-Xmx1g -XX:ActiveProcessorCount=4",
    args: E("MIB") ? ["--history-mib", String(E("MIB"))] : [],
  });
  const c = await connect();
  const N = 5000;
  const query = "MATCH (d:Doc {id: $id}) RETURN d.n";
  await c.load(N, (i) => ({ put: ["Doc", i], set: { n: 0, text: "x".repeat(1000) } }), 1000);
  const batch = [
    ...[...Array(N).keys()].map((i) => ({ put: ["Doc", i], add: { n: 1 } })),
    { link: [["Doc", 0], "BY", ["Author", "nobody"]] },
  ];
  let refused = 0;
  for (let i = 0; i < E("TRIES", 130); i++)
    refused += (await c.commit(batch)).code === "missing_vertex" ? 1 : 0; // a job that tries again and again
  if (E("CONTROL")) await c.must([{ put: ["Other", 0] }]);
  let failed = 0;
  let example;
  for (let id = 0; id < 10; id++, await sleep(1000)) {
    const g = await c.watch(query, { id }).ready;
    if (g.error) {
      failed++;
      example = g.error;
    }
  }
  log(
    `${refused} commits were refused; a read gives`,
    await c.read(query, { id: 1 }),
    example ?? "",
  );
  log(`${failed} of 10 subscriptions, one a second, were refused by an idle node`);
  return failed === 0;
});
