// On a full node, a few costly members with large results follow a commit. One of them becomes the Overlap's leader, and until it ends no view with a
// result of over 1/1024 of the limit may advance on a worker. So another client's cheap group stands still for seconds.
// Good: that group gets each push within a second. CONTROL=1 leaves the node half empty.
// Depends on timing.
const { cluster, connect, CONTROL, log, now, percentile, run, setting, sleep } = require("../lib");

const spread = (delays) => ({ median: percentile(delays, 0.5), longest: percentile(delays, 1) });

run(async () => {
  const [node] = await cluster({ java: "-Xmx512m -XX:ActiveProcessorCount=4" });
  const w = await connect();
  const text = (i, n) => `${i}`.padEnd(n, "x");
  await w.load(3000, (i) => ({
    put: ["Load", i],
    set: { note: text(i, setting("NOTE", 400)), n: 0 },
  }));
  await w.load(5000, (i) => ({ put: ["Doc", i], set: { text: text(i, 1000) } }), 1000);
  await w.load(100, (i) => ({ put: ["Other", i], set: { text: text(i, 10000) } }));
  await w.must([{ put: ["Rate", 1], set: { n: 1 } }]);
  const open = async (query, params, on) => (await connect()).watch(query, params, on).ready;
  const sent = new Map();
  const delays = [];
  const cheap = await open("MATCH (l:Load) RETURN l.id, l.note, l.n ORDER BY l.id", {}, (g) => {
    for (const [n, t] of sent) if (n <= g.rows.m[0][2] && sent.delete(n)) delays.push(now() - t);
  });
  const costly = [];
  for (let k = 0; k < setting("COSTLY", 6); k++) {
    const sum = `reduce(s = d.id, x IN range(1, ${setting("LOOP", 600)}) | s + x * r.n)`;
    costly.push(
      await open(
        `MATCH (r:Rate {id: 1}), (d:Doc) RETURN d.text, ${sum} + $k`,
        { k },
        (g) => (g.at = now()),
      ),
    );
  }
  const failed = [cheap, ...costly].find((g) => g.error);
  if (failed) throw Error(JSON.stringify(failed.error));
  for (let k = 1; k < (CONTROL ? 1 : 1000); k++)
    if ((await open("MATCH (o:Other) WHERE o.id <> $k RETURN o.text", { k: -k })).error) break;
  log(`views take ${(await node.metrics()).view_bytes >> 20} MiB`);
  let n = 0;
  const timer = setInterval(() => {
    sent.set(++n, now());
    w.commit(
      Array.from({ length: setting("ROWS", 1000) }, (_, i) => ({ put: ["Load", i], set: { n } })),
    );
  }, 50);
  await sleep(2000);
  log("quiet", spread(delays.splice(0)));
  for (let rate = 2; rate < 5; rate++) {
    const start = now();
    const { revision } = await w.must([{ put: ["Rate", 1], set: { n: rate } }]);
    while (costly.some((g) => !g.error && g.revision < revision) && now() < start + 60000)
      await sleep(50);
    log(
      "the costly members took",
      costly.map((g) => Math.round(g.at - start)),
      "ms",
    );
    await sleep(500);
  }
  clearInterval(timer);
  await sleep(1000);
  log(
    "the cheap group's delays",
    spread(delays),
    "ended:",
    [cheap, ...costly].filter((g) => g.error).length,
  );
  return sent.size === 0 && Math.max(...delays) < 1000;
});
