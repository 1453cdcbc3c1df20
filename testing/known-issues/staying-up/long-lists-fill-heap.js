// Consoles watch lists of booleans until a node refuses more groups. Then the lists are rewritten, and the node exits with OutOfMemoryError.
// An element of a list counts as 4 bytes, though it takes 8 under ZGC, and the pages that G1 gives to a long list are not counted.
// Good: the node refuses or ends groups, and stays up. CONTROL=1 stores text that counts the same.
// G1=1 ROWS=1 LENGTH=132000 shows it under G1.
// Depends on timing.
const { run, log, E, cluster, connect, sleep } = require("../lib/harness");

const [ROWS, LENGTH] = [E("ROWS", 100), E("LENGTH", 1440)];
function value(seed) {
  if (E("CONTROL", 0)) return `${seed}`.padEnd(LENGTH * 4, "x");
  return Array.from({ length: LENGTH }, (_, i) => ((seed >> (i % 16)) & 1) === 1);
}

run(async () => {
  const [node] = await cluster({
    java: `-Xmx${E("HEAP", "512m")} -XX:ActiveProcessorCount=4`,
    shell: E("G1", 0) ? "ulimit -f 100000000" : "",
  });
  const c = await connect();
  const write = (round) =>
    c.commit(
      Array.from({ length: ROWS }, (_, i) => ({
        put: ["Room", i],
        set: { free: value(1000 * round + i) },
      })),
    );
  await write(0);
  const groups = [];
  let refusal;
  const open = async (lane) => {
    for (let i = lane; !refusal && node.up && i < 2000; i += 3) {
      const client = await connect().catch(() => null);
      if (!client) return;
      const g = client.watch("MATCH (r:Room) WHERE r.id <> $k RETURN r.free", { k: -1 - i });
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
