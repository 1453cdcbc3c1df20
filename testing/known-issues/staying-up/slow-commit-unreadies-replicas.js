// While a commit takes seconds, nodes are promised to stay ready. A replica applies it only after the leader has, and is excused only while
// the leader is busy. So every replica answers /readyz with 503 at the same moment, for the rest of its own turn.
// Here the commit is a stage of some millions of links, on a healthy cluster.
// Good: no node is unready, and no group ends. CONTROL=1 sends the same links as ordinary commits.
// Depends on timing.
const { run, connect, sleep, now, log, E, ready } = require("../lib/harness");
const { node } = require("../lib/operator");
run(async () => {
  const voters = [0, 1, 2];
  const ns = [0, 1, 2, 3, 4].map((i) => node(i, voters, undefined, ["--graph-mib", "2048"]));
  const N = 200000;
  const PARTS = 48;
  const EACH = 100000;
  for (const n of ns) if (!(await ready(n))) throw Error(n.tail());
  const c = await connect(ns[0].port);
  const ended = [];
  const unready = ns.map(() => 0);
  const reasons = new Set();
  let on = true;
  await c.load(N, (i) => ({ put: ["V", i] }));
  for (const n of ns)
    (await (await connect(n.port)).watch("MATCH (v:V {id: 0}) RETURN v.x").ready).c.ws.on(
      "message",
      (b) => /"error"/.test(b) && ended.push(`group on ${n.i}`),
    );
  const polls = ns.map(async (n) => {
    for (let t = now(); on; t = now()) {
      const s = await n.status();
      await sleep(50);
      if (s && !s.ready) {
        unready[n.i] += now() - t;
        reasons.add(s.waiting_for ?? s.waiting);
      }
    }
  });
  let took;
  for (let part = 0; part < PARTS; part++) {
    const links = [...Array(EACH)].map((_, i) => ({
      link: [["V", (i * 7919 + part * 13) % N], "E", ["V", (i * 104729 + part * 50021) % N]],
    }));
    const t = now();
    let r;
    do
      r = await c.commit(links, {
        writer: "w",
        seq: part + 1,
        ...(!E("CONTROL", 0) && { stage: { name: "s", part, last: part === PARTS - 1 } }),
      });
    while (
      /unknown_outcome|unavailable/.test(r.code) &&
      ended.push(`part ${part}: ${r.code} after ${Math.round(now() - t)} ms`) < 50
    );
    if (r.code) throw Error(JSON.stringify(r));
    took = now() - t;
  }
  for (const n of ns)
    await (await connect(n.port)).read(
      "RETURN 1",
      {},
      { min: (await c.must([])).revision, wait_ms: 60000 },
    );
  await sleep(1000);
  on = false;
  await Promise.all(polls);
  if (E("LOGS", 0)) for (const n of ns) log(n.i, n.said());
  log(
    `the last commit took ${Math.round(took)} ms. Ended:`,
    ended,
    [...reasons],
    `Unready for ms, on three voters and two replicas: ${unready.map(Math.round)}`,
  );
  return !ended.some((x) => /group/.test(x)) && !unready.some(Boolean);
});
