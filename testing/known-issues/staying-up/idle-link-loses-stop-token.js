// Between the voters is a firewall or NAT that forgets a connection after some minutes of silence (here 8 s), as cloud networks do.
// One link is always silent: a follower's own link to the leader's Raft port. Its next use is to leave the stop token, which is tried once, for a second.
// So with one voter of three down, a follower that gets SIGTERM leaves no token, says nothing of it, and can't rejoin. Two whole voters are up, and commit nothing.
// Good: "you can restart voters one at a time while a minority is down" (docs/guarantees.md).
// CONTROL=1 has the firewall forget nothing. RESET=1 has it answer a forgotten connection with a reset, and not with silence. Takes 30 ports.
const net = require("node:net");
const { E, sleep, now, log, ready, run, connect, cleanups, PORT, fs } = require("../lib/harness");
const { at, node, leader } = require("../lib/operator");
const IDLE_MS = E("CONTROL") ? Infinity : 8000;
let forgotten = 0;
function firewall(i, offset) {
  // Node i is known as at(i), and really listens at at(i + 5).
  const server = net
    .createServer((a) => {
      const b = net.connect(PORT + 3 * (i + 5) + offset, "127.0.0.1");
      let last = now();
      let dead = false;
      for (const [x, y] of [
        [a, b],
        [b, a],
      ]) {
        x.setNoDelay(true);
        x.on("error", () => {});
        x.on("close", () => dead || y.destroy());
        x.on("data", (d) => {
          if (!dead && now() - last > IDLE_MS) {
            dead = true;
            forgotten++;
          }
          last = now();
          if (!dead) y.write(d);
          else if (E("RESET")) x.resetAndDestroy();
        });
      }
    })
    .listen(PORT + 3 * i + offset, "127.0.0.1");
  cleanups.push(() => server.close());
}
run(async () => {
  process.env.ABREAST_JAVA_OPTS = "-XX:ActiveProcessorCount=2";
  const ns = [0, 1, 2].map((i) => {
    for (const o of [0, 1, 2]) firewall(i, o);
    return node(i + 5, [0, 1, 2], undefined, ["--advertise", at(i), "--graph-mib", "256"]);
  });
  for (const n of ns) if (!(await ready(n))) throw Error(n.tail());
  const first = await leader(ns);
  const [follower, dead] = ns.filter((n) => n !== first);
  const c = await connect(first.port);
  await dead.stop();
  for (let k = 0; k < 30; k++, await sleep(500)) await c.must([{ put: ["T", k] }]);
  await follower.stop("SIGTERM");
  log(follower.tail(2));
  log(
    `connections forgotten: ${forgotten}; a token was left: ${fs.existsSync(`${follower.data}/raft/stopped`)}`,
  );
  const t0 = now();
  const ok = await ready(follower.start(), E("WAIT", 40) * 1000);
  if (!ok)
    log(
      (await follower.status()).waiting_for,
      "\nthe other voter answers a commit with",
      (await (await connect(first.port)).commit([])).code,
    );
  log(
    ok
      ? `the follower rejoined in ${Math.round(now() - t0)} ms`
      : `the follower had not rejoined after ${Math.round((now() - t0) / 1000)} s`,
  );
  return ok;
});
