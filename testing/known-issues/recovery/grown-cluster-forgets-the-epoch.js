// A cluster that once had two voters, and now has one (epoch 3), is grown to three by two `voters add` in a row. The old voter then dies: a minority.
// The newcomers hold the log and vote, but neither has been told the epoch yet. They begin again at 2, and the replica shuns them for good.
// Good: the epoch never falls, and the replica serves a new commit. CONTROL=1 waits for both newcomers' /readyz before the crash.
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
  await w.load(100, (i) => ({ put: ["Truck", i], set: { n: 0 } }));
  for (const n of [b, c]) n.start([0, 1, 2]);
  await until(async () => (await b.status()) && (await c.status()), 30000, "the newcomers");
  await sleep(1500);
  const before = await epoch(replica);
  const t1 = now();
  await change(a, "add", b);
  await change(a, "add", c);
  if (E("CONTROL", 0)) await mustBeReady([b, c]);
  await a.stop();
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
  const { revision } = await commit(l, [{ put: ["P", "next"] }]);
  const served = await until(
    async () => (await read(replica, "RETURN 1")).revision >= revision,
    20000,
  );
  log({ before, after, served: !!served }, (await replica.status()).waiting_for ?? "");
  return after >= before && !!served;
});
