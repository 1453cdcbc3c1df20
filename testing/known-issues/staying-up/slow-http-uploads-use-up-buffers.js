// Thousands of plain HTTP clients upload commits of mixed sizes, each of which stalls for up to 14 s before its end. The node's direct buffers run out.
// It logs OutOfMemoryError, closes connections "after a fault", and answers nobody, not even /readyz.
// Good: requests wait or get `overloaded`, and others are served (docs/operations.md, Memory). The control has a tenth of the clients.
// Depends on timing.
const { run, log, E, sleep, now, cluster, fs, PORT } = require("../lib/harness");
const net = require("node:net");
const upTo = (n) => Math.floor(Math.random() * n);
const size = () => E("BYTES", 0) || upTo([15e3, 15e3, 15e3, 12e4][upTo(4)]);
function post() {
  const body = JSON.stringify({ do: [{ put: ["T", 1], set: { a: 1 } }] }).padEnd(size());
  return `POST /v1/commit HTTP/1.1\r\nHost: localhost\r\nContent-Length: ${body.length}\r\n\r\n${body}`;
}
async function upload() {
  const s = net.connect(PORT, "127.0.0.1").on("error", () => {});
  const done = new Promise((r) => s.on("close", r).on("data", r));
  const bytes = Buffer.from(post());
  s.write(bytes.subarray(0, -10));
  await sleep(upTo(14000));
  s.write(bytes.subarray(-10));
  await done;
  s.destroy();
}
run(async () => {
  const [n] = await cluster({ java: `-Xmx${E("HEAP", "128m")} -XX:ActiveProcessorCount=2` });
  const end = now() + E("SECS", 25) * 1000;
  for (let i = 0; i < E("N", 5000) / (E("CONTROL", 0) ? 10 : 1); i++)
    sleep(upTo(4000)).then(async () => {
      while (now() < end) await upload();
    });
  let readyz = "";
  for (; now() < end; await sleep(1000))
    readyz += await fetch(`${n.url}/readyz`, { signal: AbortSignal.timeout(2000) }).then(
      () => ".",
      () => "X",
    );
  const faults =
    fs.readFileSync(n.log, "utf8").split("OutOfMemoryError: Cannot reserve").length - 1;
  log({ faults, readyz, up: n.up });
  return faults === 0;
});
