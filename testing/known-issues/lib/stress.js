// What these scripts share: small nodes, and a way to tell whether one has died.
const H = require("./harness");
const list = (n, f) => Array.from({ length: n }, (_, i) => f(i));
const members = (n, f) => Object.fromEntries(list(n, (i) => [`m${i}`, f(i)]));
const codeOf = (r) => r.error?.code ?? r.code ?? (typeof r === "string" ? r : "ok");
const tally = (all) =>
  all.reduce((o, r) => {
    o[codeOf(r)] = (o[codeOf(r)] ?? 0) + 1;
    return o;
  }, {});
const within = (seconds, p) => Promise.race([p, H.sleep(seconds * 1000).then(() => "no answer")]);
// HEAP and CORES change the size of the nodes.
const java = (heap) => `-Xmx${H.E("HEAP", heap)} -XX:ActiveProcessorCount=${H.E("CORES", 4)}`;
const start = (heap, more = {}) =>
  H.cluster({ java: java(heap), args: ["--graph-mib", "4000"], ...more });
const fate = (n) => (n.up ? "runs" : `exited with ${n.exit}: ${n.tail(1)}`);
async function define(n, definitions, headers) {
  const r = await fetch(`${n.url}/v1/definitions`, {
    method: "POST",
    body: JSON.stringify(definitions),
    headers,
  });
  if (!r.ok) throw Error(await r.text());
}
// A replica of a lone voter, on the i-th ports after it.
async function replica(i, { java, shell = "", args = [] }) {
  const port = H.PORT + 3 * i;
  const data = `${H.folder()}/replica-${i}`;
  const log = `${data}.log`;
  const out = H.fs.openSync(log, "a");
  const command = [
    H.LAUNCHER,
    "node",
    "--data",
    data,
    "--listen",
    `127.0.0.1:${port}`,
    "--voters",
    `127.0.0.1:${H.PORT}`,
    ...args,
  ];
  const p = H.cp.spawn("bash", ["-c", `${shell}\nexec "$@"`, "-", ...command], {
    cwd: H.folder(),
    stdio: ["ignore", out, out],
    env: { ...process.env, ABREAST_JAVA_OPTS: java },
  });
  const n = {
    p,
    port,
    log,
    url: `http://127.0.0.1:${port}`,
    up: true,
    stop: () => {
      if (n.up) p.kill("SIGKILL");
      return n.gone;
    },
  };
  n.gone = new Promise((r) =>
    p.on("exit", (code, signal) => {
      n.up = false;
      n.exit = code ?? signal;
      r();
    }),
  );
  n.tail = (k = 5) =>
    H.fs
      .readFileSync(log, "utf8")
      .trim()
      .split("\n")
      .slice(-k)
      .map((l) => l.slice(0, 220))
      .join("\n");
  H.nodes.push(n);
  if (!(await H.ready(n))) throw Error(`the replica did not start: ${n.tail()}`);
  return n;
}
module.exports = {
  ...H,
  replica,
  list,
  members,
  codeOf,
  tally,
  within,
  java,
  start,
  fate,
  define,
};
