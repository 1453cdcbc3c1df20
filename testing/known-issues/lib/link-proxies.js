// The thread that carries the links of network.js. A pipe is one direction of one connection.
const net = require("node:net");
const { parentPort, workerData } = require("node:worker_threads");

const RAFT_PORT = 1;
const FEED_PORT = 2;
const { port, proxyPort, hostOf } = workerData;
const count = hostOf.length;
const rule = new Map();
const pipes = new Set();
const flow = (p) => {
  const given = rule.get(p.raftKey) ?? rule.get(p.key) ?? {};
  const r = given.onlyFeed && !p.isFeed ? {} : given;
  if (r.hold || p.timer) return;
  while (p.q.length) {
    const wait = Math.max(p.q[0].at + (r.delay ?? 0), p.free) - Date.now();
    if (wait > 0) {
      p.timer = setTimeout(
        () => {
          p.timer = null;
          flow(p);
        },
        Math.min(wait, 200),
      );
      return;
    }
    const [first] = p.q;
    if (first.b?.length > r.pieceBytes) {
      const pieces = [first.b.subarray(0, r.pieceBytes), first.b.subarray(r.pieceBytes)];
      p.q.splice(0, 1, ...pieces.map((b) => ({ ...first, b })));
    }
    const { b } = p.q.shift();
    if (!b) return void p.to.end();
    p.bytes -= b.length;
    p.free = r.rate ? Date.now() + (b.length / r.rate) * 1000 : 0;
    p.to.write(b);
  }
  p.from.resume();
};
for (let a = 0; a < count; a++)
  for (let b = 0; b < count; b++)
    for (const o of [0, 1, 2])
      net
        .createServer({ allowHalfOpen: true }, (x) => {
          const y = net.connect({
            port: port + 3 * b + o,
            host: "127.0.0.1",
            allowHalfOpen: true,
          });
          const both = [];
          for (const [from, to, key] of [
            [x, y, `${a}>${b}`],
            [y, x, `${b}>${a}`],
          ]) {
            const raftKey = o === RAFT_PORT ? `${a} dials ${b}` : undefined;
            const p = { from, to, key, raftKey, isFeed: o === FEED_PORT, q: [], bytes: 0, free: 0 };
            pipes.add(p);
            both.push(p);
            from.setNoDelay(true);
            const eof = () => {
              if (!p.eof) {
                p.eof = true;
                p.q.push({ at: Date.now() });
                flow(p);
              }
            };
            from.on("data", (d) => {
              p.q.push({ b: d, at: Date.now() });
              p.bytes += d.length;
              if (p.bytes > 1 << 20) from.pause();
              flow(p);
            });
            from.on("error", () => {});
            from.on("end", eof);
            from.on("close", () => {
              eof();
              if (x.destroyed && y.destroyed) for (const q of both) pipes.delete(q);
            });
          }
        })
        .listen(proxyPort + 3 * b + o, hostOf[a]);
parentPort.on("message", (m) => {
  if (m.reset)
    for (const p of pipes)
      if (m.reset.includes(p.key)) {
        p.q = [];
        p.from.destroy();
        p.to.destroy();
      }
  for (const k of m.keys ?? []) m.rule ? rule.set(k, m.rule) : rule.delete(k);
  if (m.heal) rule.clear();
  for (const p of pipes) flow(p);
});
setTimeout(() => parentPort.postMessage(0), 200);
