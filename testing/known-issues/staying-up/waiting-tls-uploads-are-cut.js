// Many healthy clients each send one large request over TLS at once. The node makes them wait their turn, and counts the part of a TLS record that each
// holds as a stalled connection's. So it closes them with no answer.
// Good: each is answered, if only with `overloaded`. CONTROL=1 leaves TLS out. With BYTES=300000 the node's buffers run out, and some get no answer at all.
// Depends on timing.
const { run, log, E, ready, PORT, cp } = require("../lib/harness");
const { dir, node } = require("../lib/operator");
run(async () => {
  const isPlain = E("CONTROL", 0);
  cp.execSync(
    "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key.pem -out cert.pem -subj /CN=localhost -addext subjectAltName=IP:127.0.0.1",
    { cwd: dir(), stdio: "ignore" },
  );
  process.env.NODE_TLS_REJECT_UNAUTHORIZED = "0";
  process.env.ABREAST_JAVA_OPTS = `${process.env.ABREAST_JAVA_OPTS ?? ""} -Xmx256m`;
  const n = node(
    0,
    [0],
    undefined,
    isPlain ? [] : ["--tls-cert", "cert.pem", "--tls-key", "key.pem"],
  );
  if (!isPlain) n.url = n.url.replace("http", "https");
  if (!(await ready(n, 25000))) throw Error(n.tail());
  const params = { p: "x".repeat(E("BYTES", 60000)) };
  const body = JSON.stringify({ members: { m: { query: "RETURN size($p)", params } } });
  const request = Buffer.from(
    `POST /v1/query HTTP/1.1\r\nHost: ${n.at}\r\nContent-Type: application/json\r\nContent-Length: ${body.length}\r\n\r\n${body}`,
  );
  const sockets = [];
  while (sockets.length < E("CLIENTS", 4000)) {
    const opening = Array.from(
      { length: 50 },
      () =>
        new Promise((ok, no) => {
          const s = require(isPlain ? "node:net" : "node:tls").connect(PORT, "127.0.0.1", () =>
            ok(s),
          );
          s.on("error", no);
        }),
    );
    sockets.push(...(await Promise.all(opening)));
  }
  const outcomes = {};
  const ends = sockets.map(
    (s) =>
      new Promise((r) => {
        s.once("data", (d) => r(d.toString().slice(9, 12)));
        s.once("close", () => r("cut"));
        setTimeout(r, 25000, "silent");
        s.write(request);
      }),
  );
  for (const end of await Promise.all(ends)) outcomes[end] = (outcomes[end] ?? 0) + 1;
  log(outcomes);
  log("lines about memory:", n.said().match(/OutOfMemoryError/g)?.length ?? 0, "; up:", n.up);
  log(n.tail(3));
  return !outcomes.cut;
});
