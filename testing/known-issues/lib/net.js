// Nodes behind TCP proxies, so that each direction of each link can be held, slowed or reset. Node i listens at PORT + 3i and is known
// as n<i>.test:(PORT + span + 3i). Each node has its own hosts file, which sends it to its own loopback address: so a proxy knows who dials.
const { Worker, isMainThread, parentPort, workerData } = require("node:worker_threads");
const net = require("node:net");
if (!isMainThread) {
  const { port, count, span } = workerData;
  const rule = new Map();
  const pipes = new Set();
  const flow = (p) => {
    const r = rule.get(p.key) ?? {};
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
              const p = { from, to, key, q: [], bytes: 0, free: 0 };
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
          .listen(port + span + 3 * b + o, `127.0.${a + 1}.1`);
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
} else {
  const fs = require("node:fs");
  const cp = require("node:child_process");
  module.exports = async function rig({
    launcher,
    port,
    count,
    dir,
    java = "-Xmx768m -XX:ActiveProcessorCount=2",
    args = [],
    mib = 256,
    clocks = false,
  }) {
    const span = 3 * count;
    const w = new Worker(__filename, { workerData: { port, count, span } });
    await new Promise((r) => w.once("message", r));
    const name = (i) => `n${i}.test:${port + span + 3 * i}`;
    const all = [...Array(count).keys()];
    const nodes = all.map((i) => {
      const n = {
        i,
        name: name(i),
        port: port + 3 * i,
        url: `http://127.0.0.1:${port + 3 * i}`,
        data: `${dir}/n${i}`,
        log: `${dir}/n${i}.log`,
        up: false,
        args: [],
      };
      fs.writeFileSync(
        `${dir}/hosts${i}`,
        `127.0.0.1 localhost ${require("node:os").hostname()}\n${all.map((j) => `127.0.${i + 1}.1 n${j}.test\n`).join("")}`,
      );
      n.clock = (seconds) => {
        fs.writeFileSync(`${dir}/clock${i}.new`, (seconds < 0 ? "" : "+") + seconds);
        fs.renameSync(`${dir}/clock${i}.new`, `${dir}/clock${i}`);
      };
      n.clock(0);
      const fake = clocks && {
        LD_PRELOAD: "/usr/lib/x86_64-linux-gnu/faketime/libfaketimeMT.so.1",
        FAKETIME_TIMESTAMP_FILE: `${dir}/clock${i}`,
        FAKETIME_CACHE_DURATION: "1",
        FAKETIME_DONT_FAKE_MONOTONIC: "1",
        FAKETIME_FORCE_MONOTONIC_FIX: "0",
        FAKETIME_DISABLE_SHM: "1",
      };
      n.start = (voters = n.voters) => {
        const out = fs.openSync(n.log, "a");
        n.voters = voters;
        n.asked = false;
        fs.writeSync(out, `---- start ${new Date().toISOString()} voters ${voters}\n`);
        n.p = cp.spawn(
          n.launcher ?? launcher,
          [
            "node",
            "--data",
            n.data,
            "--listen",
            `127.0.0.1:${n.port}`,
            "--advertise",
            n.name,
            "--client-url",
            n.url,
            "--voters",
            voters.map(name).join(),
            "--graph-mib",
            `${n.mib ?? mib}`,
            ...args,
            ...n.args,
          ],
          {
            cwd: dir,
            detached: true,
            stdio: ["ignore", out, out],
            env: {
              ...process.env,
              ...fake,
              ABREAST_JAVA_OPTS: `${n.java ?? java} -Djdk.net.hosts.file=${dir}/hosts${i}`,
            },
          },
        );
        fs.closeSync(out);
        n.up = true;
        n.gone = new Promise((r) =>
          n.p.on("exit", (c, s) => {
            n.up = false;
            n.exit = c ?? s;
            if (!n.asked) n.onDeath?.();
            r();
          }),
        );
        return n;
      };
      n.stop = (sig = "SIGKILL") => {
        if (n.up) {
          n.asked = true;
          n.p.kill(sig);
          n.p.kill("SIGCONT");
        }
        return n.gone;
      };
      n.signal = (sig) => n.up && n.p.kill(sig);
      n.status = () =>
        fetch(`${n.url}/v1/status`, { signal: AbortSignal.timeout(1000) })
          .then((r) => r.json())
          .catch(() => null);
      n.ready = () =>
        fetch(`${n.url}/readyz`, { signal: AbortSignal.timeout(1000) })
          .then(async (r) => {
            await r.text();
            return r.ok;
          })
          .catch(() => false);
      return n;
    });
    return {
      nodes,
      set: (keys, rule) => w.postMessage({ keys, rule }),
      reset: (keys) => w.postMessage({ reset: keys }),
      heal: () => w.postMessage({ heal: true }),
      out: (i, to = all) => to.filter((j) => j !== i).map((j) => `${i}>${j}`),
      into: (i, from = all) => from.filter((j) => j !== i).map((j) => `${j}>${i}`),
      close: async () => {
        await Promise.all(nodes.map((n) => n.stop()));
        await w.terminate();
      },
    };
  };
}
