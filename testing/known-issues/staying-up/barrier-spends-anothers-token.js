// Two of five voters are down, and a third is restarted with SIGTERM. One of the two comes back within a second of that stop, and asks the leader for a
// barrier. The barrier can't commit, but it spends the third's token at every holder. Four whole voters are then up, and none commits until the fifth is back.
// Good: a voter stopped with SIGTERM rejoins while a minority is down. CONTROL=1 has the other come back 5 s after the stop.
// (The returning voter is held with SIGSTOP as it starts, only to time its first question.)
// Depends on timing.
const net = require("node:net");
const { E, sleep, now, log, ready, run, connect, fs } = require("../lib/harness");
const { node, leader } = require("../lib/operator");
const listens = (port) =>
  new Promise((r) => {
    const s = net
      .connect(port, "127.0.0.1", () => {
        s.destroy();
        return r(true);
      })
      .on("error", () => r(false));
  });
run(async () => {
  process.env.ABREAST_JAVA_OPTS = "-Xmx512m -XX:ActiveProcessorCount=2";
  const all = [0, 1, 2, 3, 4];
  const ns = all.map((i) => node(i, all, undefined, ["--graph-mib", "256"]));
  for (const n of ns) if (!(await ready(n))) throw Error(n.tail());
  const first = await leader(ns);
  const [, c, d, e] = ns.filter((n) => n !== first);
  await Promise.all([d.stop(), e.stop()]);
  await (await connect(first.port)).must([{ put: ["T", 1] }]);
  d.start();
  while (!(await listens(d.port + 2))) await sleep(2);
  while (!(await listens(d.port + 1))) await sleep(1);
  d.p.kill("SIGSTOP");
  await sleep(1000);
  await c.stop("SIGTERM");
  if (E("CONTROL")) await sleep(5000);
  d.p.kill("SIGCONT");
  log(`a token was left: ${fs.existsSync(`${c.data}/raft/stopped`)}`);
  await sleep(2000);
  const t0 = now();
  const ok = await ready(c.start(), E("WAIT", 30) * 1000);
  for (const n of ns.filter((n) => n.up)) {
    const s = await n.status();
    log(n.at, s.ready ? "ready" : s.waiting_for.slice(0, 120));
  }
  log(
    ok
      ? `the voter rejoined in ${Math.round(now() - t0)} ms`
      : `four of five voters were up, and none was ready after ${Math.round((now() - t0) / 1000)} s`,
  );
  return ok;
});
