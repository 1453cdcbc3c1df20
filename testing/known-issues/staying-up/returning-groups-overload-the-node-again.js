// The work of 300 groups grows until their node forces some to resync, and the load then stays as it is. Whenever the node has caught up,
// it lets those groups back in. So it is overloaded again, and forces more resyncs.
// Good: the node settles within 30 s, and forces none in the next 45 s. CONTROL=1 lets the load drop after the first resyncs.
// Depends on timing.
// Not in CI: it fills a core for about two minutes.
const {
  CONTROL,
  jsClient,
  list,
  log,
  loneVoter,
  mustCommit,
  poll,
  run,
  sleep,
  until,
} = require("../lib");

const query = `MATCH (c:Counter {id: 1}) UNWIND range(1, toInteger(c.count)) AS x
  RETURN sum(reduce(s = $own + c.tick, y IN range(1, 200) | s + x))`;

run(async () => {
  const node = await loneVoter("1g", { cores: 1 });
  let tick = 0;
  async function write(count) {
    await mustCommit(node, [{ put: ["Counter", 1], set: { count, tick: tick++ } }]);
    await sleep(100);
  }
  await write(1);
  const client = await jsClient();
  let resyncs = 0;
  const groups = list(300, (own) => {
    let lastShedAt;
    return client.connect(node.url).watch({ m: { query, params: { own } } }, (state) => {
      if (!/cannot keep more/.test(state.staleReason) || state.revision === lastShedAt) return;
      lastShedAt = state.revision;
      resyncs++;
    });
  });
  await until(() => groups.every((group) => group.state?.live), 60000, "the groups");

  let count = 0;
  while (resyncs < 20) {
    count += 5;
    if (count > 8000) throw Error("the node was never overloaded");
    await write(count);
  }
  const keepWriting = (ms) => poll(() => write(CONTROL ? 1 : count), ms, 0);
  await keepWriting(30000);
  const early = resyncs;
  await keepWriting(45000);
  log(
    `the node forced ${early} resyncs in the first 30 s, and ${resyncs - early} in the next 45 s`,
  );
  return resyncs === early;
});
