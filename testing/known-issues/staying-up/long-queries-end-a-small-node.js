// Twelve clients send queries of 76 KB, each of which would get too_large, to a node with a heap of 256 MiB. Nothing counts their parse trees.
// Good: the node runs. CONTROL=1 sends short ones.
// Depends on timing.
const { CONTROL, connect, fate, list, log, loneVoter, now, run, sleep } = require("../lib");

run(async () => {
  const n = await loneVoter("256m", { cores: 16 });
  const items = list(CONTROL ? 10 : 19000, () => "n.b").join();
  const end = now() + 30000;
  let sent = 0;
  const clients = await Promise.all(list(12, () => connect(n.port)));
  const send = async (c) => {
    while (n.up && now() < end) {
      await c.commit([{ cypher: `MATCH (n:X) WHERE n.a${sent++} = 1 RETURN [${items}] AS l` }]);
      await sleep(100);
    }
  };
  await Promise.all(clients.map(send));
  await sleep(500);
  log(`the node ${fate(n)}`);
  return n.up;
});
