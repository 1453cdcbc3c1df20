// A node of release 0.7.0 serves TLS with an RSA key whose public exponent has 41 bits, which the standards allow. This release exits on the same folder and files,
// with "PrivateKey type not supported PKCS#8". It gives every RSA key to BoringSSL, which takes only short exponents, and does not fall back on the JDK.
// Good: the upgraded node serves TLS. CONTROL=1 has the usual exponent, 65537. It needs `openssl`.
// Its scene depends on timing.
const cp = require("node:child_process");
const https = require("node:https");
const {
  CONTROL,
  dir,
  LAUNCHER,
  log,
  PORT,
  release,
  run,
  secured,
  startNode,
  until,
} = require("../lib");

const isReady = () =>
  new Promise((done) =>
    https
      .get(
        {
          host: "127.0.0.1",
          port: PORT,
          path: "/readyz",
          rejectUnauthorized: false,
          agent: false,
          signal: AbortSignal.timeout(2000),
        },
        (r) => done(r.resume().statusCode === 200),
      )
      .on("error", () => done(false)),
  );
// Starts a node and stops it again. Returns null if it served, and else its last words.
async function troubleOf(launcher) {
  const n = startNode(0, [0], {
    launcher,
    ...secured("--tls-cert", "chain.pem", "--tls-key", "key.pem"),
  });
  await until(() => !n.up || isReady(), 90000, "the node to serve or exit");
  const trouble = n.up ? null : n.tail(1);
  await n.stop("SIGTERM");
  return trouble;
}

run(async () => {
  cp.execFileSync(
    "openssl",
    [
      "req",
      "-x509",
      "-newkey",
      "rsa:2048",
      "-pkeyopt",
      `rsa_keygen_pubexp:${CONTROL ? 65537 : 2 ** 40 + 1}`,
      "-nodes",
      "-keyout",
      "key.pem",
      "-out",
      "chain.pem",
      "-subj",
      "/CN=localhost",
      "-days",
      "2",
    ],
    { cwd: dir(), stdio: "ignore" },
  );
  const before = await troubleOf(release("0.7.0"));
  if (before !== null) throw Error(`release 0.7.0 did not serve: ${before}`);
  const after = await troubleOf(LAUNCHER);
  log(
    after === null
      ? "both releases served with this key"
      : `release 0.7.0 served with this key, and this one said: ${after}`,
  );
  return after === null;
});
