// The name service stops answering (its packets are dropped), and then the leader is killed. Needs root: it runs in network and mount
// namespaces of its own, with its own name server. Good: both survivors take commits within 2 s. CONTROL=1: the name service says SERVFAIL at once.
// Depends on timing.
const cp0 = require("node:child_process");
const fs0 = require("node:fs");
if (process.env.NS_PARENT !== `${process.ppid}`) {
  process.exit(
    cp0.spawnSync("unshare", ["-n", "-m", process.execPath, ...process.argv.slice(1)], {
      stdio: "inherit",
      env: { ...process.env, NS_PARENT: process.pid },
    }).status ?? 2,
  );
}
for (const ns of ["net", "mnt"])
  if (
    fs0.readlinkSync(`/proc/self/ns/${ns}`) === fs0.readlinkSync(`/proc/${process.ppid}/ns/${ns}`)
  )
    process.exit(2);
const { run, log, E, sleep, now, fs, cp, nodes, PORT, LAUNCHER, ready } = require("../lib/harness");
const { dir, at, leader } = require("../lib/operator");
const name = (i) => `n${i}.test:${PORT + 3 * i}`;
const post = (n) =>
  fetch(`${n.url}/v1/commit`, {
    method: "POST",
    body: '{"do":[{"put":["T",1],"add":{"n":1}}]}',
    signal: AbortSignal.timeout(5000),
  }).then(
    (r) => r.json(),
    () => ({ code: "silent" }),
  );
run(async () => {
  cp.execFileSync("ip", ["link", "set", "lo", "up"]);
  fs.writeFileSync(`${dir()}/resolv`, "nameserver 127.0.0.1\n");
  cp.execFileSync("mount", ["--bind", `${dir()}/resolv`, "/etc/resolv.conf"]);
  let down = false;
  const dns = require("node:dgram")
    .createSocket("udp4")
    .on("message", (q, r) => {
      if (down && !E("CONTROL", 0)) return;
      let e = 12;
      while (q[e]) e += q[e] + 1;
      const a = !down && q.readUInt16BE(e + 1) === 1;
      dns.send(
        Buffer.concat([
          q.subarray(0, 2),
          Buffer.from([0x81, down ? 0x82 : 0x80, 0, 1, 0, +a, 0, 0, 0, 0]),
          q.subarray(12, e + 5),
          Buffer.from(a ? [0xc0, 12, 0, 1, 0, 1, 0, 0, 0, 1, 0, 4, 127, 0, 0, 1] : []),
        ]),
        r.port,
        r.address,
      );
    });
  dns.bind(53, "127.0.0.1");
  const ns = [0, 1, 2].map((i) => {
    const n = { i, url: `http://${at(i)}`, log: `${dir()}/${i}.log` };
    const out = fs.openSync(n.log, "a");
    n.p = cp.spawn(
      LAUNCHER,
      [
        "node",
        "--data",
        `${dir()}/${i}`,
        "--listen",
        at(i),
        "--advertise",
        name(i),
        "--voters",
        [0, 1, 2].map(name).join(),
        "--graph-mib",
        "256",
      ],
      {
        stdio: ["ignore", out, out],
        env: {
          ...process.env,
          ABREAST_JAVA_OPTS: `-Xmx768m -XX:ActiveProcessorCount=${E("CORES", 2)}`,
        },
      },
    );
    n.up = true;
    n.gone = new Promise((r) =>
      n.p.on("exit", () => {
        n.up = false;
        r();
      }),
    );
    n.stop = (s = "SIGKILL") => {
      n.p.kill(s);
      return n.gone;
    };
    n.status = () =>
      fetch(`${n.url}/v1/status`).then(
        (r) => r.json(),
        () => null,
      );
    nodes.push(n);
    return n;
  });
  for (const n of ns) if (!(await ready(n))) throw Error(fs.readFileSync(n.log, "utf8"));
  const old = await leader(ns);
  await post(old);
  down = true;
  await sleep(2000);
  await old.stop();
  const t0 = now();
  const worst = await Promise.all(
    ns
      .filter((n) => n !== old)
      .map(async (n) => {
        const gaps = [];
        let last = t0;
        for (; now() - t0 < E("SECS", 30) * 1000; await sleep(50))
          if (!(await post(n)).code) {
            if (now() - last > 500) gaps.push([Math.round(last - t0), Math.round(now() - last)]);
            last = now();
          }
        gaps.push([Math.round(last - t0), Math.round(now() - last)]);
        log(n.i, (await n.status()).role, "pauses [at, for] in ms:", gaps);
        if (E("LOGS", 0))
          log(
            fs
              .readFileSync(n.log, "utf8")
              .split("\n")
              .slice(2)
              .map((l) => l.slice(11, 200))
              .join("\n"),
          );
        return Math.max(...gaps.map((g) => g[1]));
      }),
  );
  return Math.max(...worst) < 2000;
});
