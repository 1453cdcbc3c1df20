// Depends on timing.
// Thousands of connections stall while they hold bytes that the node's total for stalled connections misses. PART=tail: 13 KB of a request that came in
// the same read as the end of the one before. PART=record: most of a TLS record. PART=frame: 20 bytes of a WebSocket message behind one of 60 KB.
// A node with a small heap runs out of direct buffers, and drops other clients or leaves them unanswered.
// Good: a bystander is served throughout, and the node never runs out. CONTROL=1 has 200 connections.
const net = require("node:net");
const { Duplex } = require("node:stream");
const tls = require("node:tls");
const S = require("../lib/stress");
const T = require("../lib/tenants");
const part = S.E("PART", "tail");
const [cert, key] = ["cert", "key"].map((name) => `${T.home}/${name}.pem`);
const post = (token, body) =>
  `POST /v1/query HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer ${token}\r\nContent-Length: ${body.length}\r\n\r\n${body}`;
const read = (query) => JSON.stringify({ members: { m: { query } } });
const stalls = {
  tail(socket, token) {
    const [whole, next] = [2200, 13000].map((n) => post(token, read("RETURN 1").padEnd(n)));
    socket.write(whole + next.slice(0, -100));
  },
  async frame(socket, token) {
    socket.write(`GET /v1/ws HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer ${token}\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n\r\n`);
    await new Promise((r) => socket.once("data", r).once("close", r));
    const text = JSON.stringify({ op: "query", id: 1, members: { m: { query: "RETURN 1" } } }).padEnd(60000);
    const whole = Buffer.concat([Buffer.from([0x81, 0xfe, 60000 >> 8, 60000 & 255, 0, 0, 0, 0]), Buffer.from(text)]);
    socket.write(Buffer.concat([whole, whole.subarray(0, 20)]));
  },
  async record(socket, token) {
    const link = new Duplex({
      read() {},
      write: (bytes, _, done) =>
        socket.write(bytes.length > 10000 ? bytes.subarray(0, -100) : bytes, () => done()),
    });
    socket.on("data", (bytes) => link.push(bytes));
    const secure = tls.connect({ socket: link });
    await new Promise((r) => secure.on("secureConnect", r).on("error", r));
    secure.write(post(token, read("RETURN 1").padEnd(15000)));
  },
};
function useTls() {
  process.env.NODE_TLS_REJECT_UNAUTHORIZED = "0";
  const request =
    "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=localhost";
  S.cp.execFileSync("openssl", [...request.split(" "), "-keyout", key, "-out", cert], {
    stdio: "ignore",
  });
  // The harness asks for readiness by http://.
  const plainFetch = fetch;
  globalThis.fetch = (url, more) => plainFetch(url.replace("http:", "https:"), more);
  return ["--tls-cert", cert, "--tls-key", key];
}
S.run(async () => {
  const hasTls = part === "record";
  const [n] = await T.cluster({ heap: S.E("HEAP", "128m"), args: hasTls ? useTls() : [] });
  const token = T.token("write");
  const url = hasTls ? n.url.replace("http:", "https:") : n.url;
  const bystander = await T.connect({ url }, token);
  const note = { put: ["Note", 1], set: { text: "x".repeat(60000) } };
  await bystander.must([note]);
  async function stall() {
    const socket = net.connect(n.port, "127.0.0.1");
    await new Promise((r) => socket.on("connect", r).on("error", r));
    await stalls[part](socket, token);
  }
  const outcomes = [];
  const isServed = () => outcomes.every((outcome) => outcome.op === "committed");
  const most = T.CONTROL ? 200 : S.E("CONNECTIONS", 16000);
  let connections = 0;
  for (; connections < most && isServed(); connections += 100) {
    await S.within(10, Promise.all(S.list(100, stall)));
    outcomes.push(await S.within(10, bystander.ask({ op: "commit", do: [note] })));
  }
  await S.sleep(1000);
  const ranOut = /OutOf\w*MemoryError.*/.exec(S.fs.readFileSync(n.log, "utf8"))?.[0];
  S.log({ connections, bystander: S.tally(outcomes), node: S.fate(n), ranOut });
  return n.up && !ranOut && isServed();
});
