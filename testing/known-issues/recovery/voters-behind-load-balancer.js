// Behind a load balancer the manual starts every node with --client-url set to the balancer. `abreast voters add` and
// `remove` send their request to the leader's client URL, even if --url names the leader itself. So it goes to the
// balancer, and fails with "only the leader changes voters: ask <the balancer>" unless that happens to pick the leader.
// With a balancer that keeps a source on one node, it never works. Good: the voter is removed.
// CONTROL=1 leaves --client-url out.
// Depends on timing.
const { E, log, ready, run, cleanups, sleep, PORT } = require("../lib/harness");
const { at, node, cli, leader } = require("../lib/operator");
const net = require("node:net");
run(async () => {
  const all = [0, 1, 2];
  const front = PORT + 30;
  const ns = all.map((i) =>
    node(i, all, undefined, E("CONTROL", 0) ? [] : ["--client-url", `http://127.0.0.1:${front}`]),
  );
  for (const n of ns) if (!(await ready(n))) throw Error(n.tail());
  const first = await leader(ns);
  const [behind, leaving] = ns.filter((n) => n !== first);
  const balancer = net
    .createServer((s) => {
      const t = net.connect(behind.port, "127.0.0.1");
      for (const x of [s, t])
        x.on("error", () => {
          s.destroy();
          t.destroy();
        });
      s.pipe(t).pipe(s);
    })
    .listen(front, "127.0.0.1");
  cleanups.push(() => balancer.close());
  await sleep(2000);
  let failed = 0;
  for (; failed < 3; failed++) {
    const r = await cli("voters", "remove", at(leaving.i), "--url", first.url);
    log(
      `abreast voters remove ${at(leaving.i)} --url ${first.url} (the leader): exit ${r.rc}: ${r.text}`,
    );
    if (!r.rc) break;
  }
  log(`failed ${failed} times of ${Math.min(3, failed + 1)}`);
  return failed === 0;
});
