// As grown-cluster-forgets-the-epoch.js, but the old voter has just stored epoch 4 when its machine dies. The newcomers begin again at 2. The operator removes the dead voter,
// and goes back to one voter (epoch 3), which acknowledges 20 commits. When the dead one boots again, that one takes itself for an old copy, and sets the only copy aside.
// Good: the 20 commits are served. CONTROL=1 waits for both newcomers' /readyz before the crash.
// Depends on timing.
const { run, log, E, sleep, now, fs, connect, WebSocket } = require("../lib/harness");
const { start, until, mustBeReady, leader, commit, read, post } = require("../lib/nodes");
const epoch = (n) =>
  new Promise((r, no) => {
    const w = new WebSocket(`ws://127.0.0.1:${n.port}/v1/ws`);
    w.on("message", (m) => {
      r(JSON.parse(m).epoch);
      w.terminate();
    });
    w.on("error", no);
  });
const change = async (n, how, who) => {
  let r;
  if (
    !(await until(async () => {
      r = await post(n, `/v1/voters/${how}`, { address: who.name });
      return r.voters;
    }, 15000))
  )
    throw Error(JSON.stringify(r));
};
run(async () => {
  const net = await start(4);
  const [a, b, c, replica] = net.nodes;
  a.start([0]);
  b.start([0, 1]);
  replica.start([0, 1, 2]);
  await mustBeReady([a, replica]);
  await until(() => b.status(), 30000, "the newcomer");
  await change(a, "add", b);
  await mustBeReady([b]);
  await sleep(500);
  await change(a, "remove", b);
  await b.stop();
  fs.rmSync(b.data, { recursive: true });
  const w = await connect(a.port);
  await w.load(20000, (i) => ({ put: ["Truck", i], set: { n: 0 } }));
  for (const t0 = now(); now() - t0 < E("WORK_MS", 1200); )
    await w.must([{ cypher: "MATCH (t:Truck) WHERE t.n + 1 < 0 SET t.n = 1" }]); // A log that takes a second to apply widens the gap.
  for (const n of [b, c]) n.start([0, 1, 2]);
  await until(async () => (await b.status()) && (await c.status()), 30000, "the newcomers");
  await sleep(1500);
  const before = await epoch(replica);
  const t1 = now();
  await change(a, "add", b);
  await change(a, "add", c);
  net.set(net.out(0, [1, 2]), { delay: E("DELAY", 40) });
  await Promise.race([read(a, "RETURN 1"), sleep(1000)]); // Any read has the old voter announce the even epoch.
  if (E("CONTROL", 0)) await mustBeReady([b, c]);
  net.set(net.out(0), { hold: true });
  await sleep(50);
  await a.stop();
  net.reset(net.out(0));
  net.heal(); // The machine dies, with what it had on its way.
  log({
    addsTookMs: Math.round(now() - t1),
    old: fs.readFileSync(`${a.data}/epoch`).readUInt32BE(16),
    newcomers: [await epoch(b), await epoch(c)],
  });
  await mustBeReady([b, c]);
  const l = await leader([b, c]);
  await change(l, "remove", a);
  await sleep(500);
  const after = await epoch(l);
  await commit(l, [{ put: ["P", "next"] }]);
  {
    const other = l === b ? c : b;
    await change(l, "remove", other);
    await other.stop();
    for (let i = 0; i < 20; i++)
      if ((await commit(l, [{ put: ["Payment", i] }])).code) throw Error("no commit");
    await read(l, "RETURN 1");
    await sleep(500);
    const alone = await epoch(l);
    a.start([0, 1, 2]);
    await until(() => a.status(), 30000, "the old voter");
    await sleep(8000);
    const setAside = fs.readdirSync(l.data).filter((f) => f.startsWith("set-aside"));
    const seen = await read(l, "MATCH (p:Payment) RETURN count(p)");
    log(
      { before, after, alone, old: await epoch(a).catch(() => null), setAside, seen },
      l.said(/only voter/).map((s) => s.slice(25, 260)),
    );
    return !setAside.length && seen.rows?.[0][0] === 20;
  }
});
