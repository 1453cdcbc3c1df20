// Of three voters, one has come back on an empty disk and is copying the graph, so it is not ready and can store no commit.
// `abreast voters remove` of the healthy follower counts it as up, and goes ahead. Nothing then commits until the copy is done.
// Good: the removal is refused, as one that leaves too few voters to commit, or commits go on. CONTROL=1 waits for the copy first.
// Depends on timing.
const { E, log, sleep, now, connect, run, fs } = require("../lib/harness");
const { start, until, mustBeReady, leader, cli, commit } = require("../lib/nodes");
run(async () => {
  const net = await start(3);
  const ns = net.nodes;
  for (const n of ns) n.start([0, 1, 2]);
  await mustBeReady(ns);
  const a = await leader(ns);
  const [b, c] = ns.filter((n) => n !== a);
  await (await connect(a.port)).load(
    900,
    (i) => ({ put: ["Scan", i], set: { image: "x".repeat(100000) } }),
    10,
  );
  await sleep(4000);
  await c.stop();
  fs.rmSync(c.data, { recursive: true });
  net.set(net.into(c.i), { rate: 3e6 });
  c.start(); // 90 MB at 3 MB/s stands for a large graph
  await until(async () => /catching up/.test(JSON.stringify(await c.status())), 30000, "a copy");
  await sleep(2000);
  if (E("CONTROL", 0)) await mustBeReady(ns);
  log("the third voter is ready:", await c.ready());
  let removed;
  let last = now();
  let stall = 0;
  cli("voters", "remove", b.name, "--url", a.url).then((r) => (removed = r));
  const codes = {};
  for (let more = 5; more > 0 && now() - last < 90000; await sleep(100)) {
    const r = await commit(a, [{ put: ["W", 1], add: { n: 1 } }]);
    codes[r.code ?? r.op] = (codes[r.code ?? r.op] ?? 0) + 1;
    stall = Math.max(stall, now() - last);
    if (r.op === "committed") {
      last = now();
      if (removed) more--;
    }
  }
  log(removed, codes, `longest time with no commit: ${Math.round(stall)} ms`);
  return stall < 5000;
});
