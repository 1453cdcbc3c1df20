// Each read at a revision before the last definition has the node check the members of all its groups again.
// Right: such reads cost under twice the CPU time of others. CONTROL=1 reads a later revision both times.
// Not in CI: it needs quiet cores.
const {
  CONTROL,
  connect,
  cpuSeconds,
  define,
  list,
  log,
  run,
  securedCluster,
  signIn,
  sleep,
} = require("../lib");

run(async () => {
  const [n] = await securedCluster({ heap: "2g", args: ["--history-seconds", "600"] });
  const admin = await connect(n.port, n.token);
  await admin.load(50000, (i) => ({
    put: ["Load", i],
    set: { carrier: i % 400, desk: i % 10000 },
  }));
  await define(n, {
    loads: { label: "Load", visible: "this.carrier = $auth.carrier" },
    mine: { query: "MATCH (l:Load {desk: $desk}) RETURN l.id" },
    one: { query: "RETURN 1" },
  });
  const tick = async () => (await admin.must([{ put: ["Clock", 0], add: { n: 1 } }])).revision;
  const old = await tick();
  await define(n, { two: { query: "RETURN 2" } });
  const recent = await tick();
  for (let carrier = 0; carrier < 400; carrier++) {
    const c = await signIn(n, "console", `user${carrier}`, { carrier });
    const member = (k) => ({ name: "mine", params: { desk: carrier + (k % 25) * 400 } });
    await Promise.all(
      list(25, (j) =>
        c.ask({
          op: "subscribe",
          members: Object.fromEntries(list(8, (k) => [`m${k}`, member(j + k)])),
        }),
      ),
    );
  }
  setInterval(tick, 100);
  await sleep(5000);
  async function costOfReadsAt(at) {
    const before = cpuSeconds(n);
    for (let k = 0; k < 160; k++, await sleep(50))
      await admin.ask({ op: "query", at, members: { m: { name: "one" } } });
    return cpuSeconds(n) - before;
  }
  const [past, usual] = [await costOfReadsAt(CONTROL ? recent : old), await costOfReadsAt(recent)];
  log(
    `the reads of the past took ${past.toFixed(2)} s of CPU time, and the others ${usual.toFixed(2)} s`,
  );
  return past < 2 * usual;
});
