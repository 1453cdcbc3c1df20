// A client on a slow link reads a long HTTP answer steadily. After 120 s the node takes the connection for idle and closes it in the middle of the
// answer, so that this client can never get it. The idle timer sees a write only when it has ended, and the answer is one write.
// Good: the whole answer arrives. CONTROL=1 reads ten times as fast.
// Not in CI: it takes minutes.
const net = require("node:net");
const { E, sleep, now, log, run, cluster, connect, PORT } = require("../lib/harness");
run(async () => {
  await cluster({ java: "-Xmx1g -XX:ActiveProcessorCount=2", args: ["--graph-mib", "256"] });
  const c = await connect();
  await c.load(20000, (i) => ({ put: ["Doc", i], set: { text: `${i}`.padEnd(1000, "x") } }), 2000);
  const body = JSON.stringify({ members: { m: { query: "MATCH (d:Doc) RETURN d.text" } } });
  const rate = E("CONTROL") ? 1250000 : 125000;
  const t0 = now();
  const s = net.connect(PORT, "127.0.0.1");
  let got = 0;
  let want = Infinity;
  let open = true;
  s.on("error", () => {})
    .on("close", () => (open = false))
    .on("end", () => (open = false));
  s.write(
    `POST /v1/query HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Type: application/json\r\nContent-Length: ${body.length}\r\n\r\n${body}`,
  );
  s.on("data", (d) => {
    if (!got) {
      const head = d.toString("latin1").split("\r\n\r\n")[0];
      if (!/ 200 /.test(head)) throw Error(d.toString().slice(0, 400));
      want = head.length + 4 + +/content-length: (\d+)/i.exec(head)[1];
    }
    got += d.length;
    s.pause();
    setTimeout(() => s.resume(), t0 + (got / rate) * 1000 - now());
  });
  while (open && got < want && now() - t0 < 175000) await sleep(100);
  log({ seconds: Math.round((now() - t0) / 1000), receivedBytes: got, ofBytes: want });
  return got >= want;
});
