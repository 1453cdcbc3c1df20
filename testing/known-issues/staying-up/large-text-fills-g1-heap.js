// Under G1, consoles watch one text of 2.4 MB, each on its own connection, until the node refuses more. Rewriting it runs the node out of heap.
// Good: the node refuses or ends groups, and stays up. CONTROL=1 has the same text in 12 pieces.
// Depends on timing.
const { run, log, E, cluster, connect, sleep } = require("../lib/harness");

const ROWS = E("CONTROL", 0) ? 12 : 1;
const value = (seed) => `${seed}`.padEnd(2400000 / ROWS, "x");

run(async () => {
  const [node] = await cluster({
    java: `-Xmx${E("HEAP", "512m")} -XX:ActiveProcessorCount=4`,
    shell: "ulimit -f 100000000",
  });
  const c = await connect();
  const write = (round) =>
    c.commit(
      Array.from({ length: ROWS }, (_, i) => ({
        put: ["Doc", i],
        set: { text: value(1000 * round + i) },
      })),
    );
  await write(0);
  const groups = [];
  let refusal;
  const open = async (lane) => {
    for (let i = lane; !refusal && node.up && i < 2000; i += 3) {
      const client = await connect().catch(() => null);
      if (!client) return;
      const g = client.watch("MATCH (r:Doc) WHERE r.id <> $k RETURN r.text", { k: -1 - i });
      await g.ready;
      if (g.error) refusal = g.error.code;
      else groups.push(g);
      // Only the node's heap matters here.
      client.ws.removeAllListeners("message");
    }
  };
  await Promise.all([0, 1, 2].map(open));
  const counted = async () => (await node.metrics().catch(() => ({}))).view_bytes >> 20;
  log(`${groups.length} groups, then ${refusal}; view_bytes ${await counted()} MiB`);
  for (let round = 1; round <= 4 && node.up; round++) {
    await write(round);
    await sleep(4000);
    log(`rewrite ${round}: view_bytes ${await counted()} MiB`);
  }
  await sleep(2000);
  if (node.up) return true;
  log(node.tail(1));
  if (!/OutOfMemoryError/.test(node.tail())) throw Error("the node ended for another reason");
  return false;
});
