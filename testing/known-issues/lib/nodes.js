// Nodes behind proxies (see net.js), with the command line, and a few waits.
const {
  sleep,
  now,
  connect,
  nodes,
  cleanups,
  LAUNCHER,
  PORT,
  fs,
  os,
  path,
  cp,
} = require("./harness");
async function start(count, options = {}) {
  const dir = fs.mkdtempSync(path.join(os.tmpdir(), "abreast-"));
  cleanups.push(() =>
    process.env.KEEP ? console.log("kept", dir) : fs.rmSync(dir, { recursive: true, force: true }),
  );
  const net = await require("./net")({ launcher: LAUNCHER, port: PORT, count, dir, ...options });
  nodes.push(...net.nodes);
  for (const n of net.nodes)
    n.said = (pattern) =>
      (fs.existsSync(n.log) ? fs.readFileSync(n.log, "utf8") : "")
        .split("\n")
        .filter((l) => pattern.test(l));
  return { ...net, dir };
}
async function until(test, ms = 60000, what) {
  for (const end = now() + ms; now() < end; await sleep(100)) {
    const r = await test();
    if (r) return r;
  }
  if (what) throw Error(`timed out waiting for ${what}`);
}
const allReady = (ns, ms = 60000) =>
  until(async () => (await Promise.all(ns.map((n) => n.ready()))).every(Boolean), ms);
const mustBeReady = async (ns) => {
  if (!(await allReady(ns, 90000)))
    throw Error(`not ready: ${JSON.stringify(await Promise.all(ns.map((n) => n.status())))}`);
};
const leader = (ns) =>
  until(
    async () => {
      for (const n of ns) if ((await n.status())?.role === "leader") return n;
    },
    30000,
    "a leader",
  );
const cli = (...args) =>
  new Promise((r) =>
    cp.execFile(
      LAUNCHER,
      args,
      {
        maxBuffer: 1 << 28,
        env: { ...process.env, ABREAST_JAVA_OPTS: "-Xmx1g -XX:ActiveProcessorCount=2" },
      },
      (e, o, s) => r({ rc: e ? (e.code ?? e.signal) : 0, text: (o + s).trim() }),
    ),
  );
// One request on a connection of its own.
async function ask(n, request, ms = 20000) {
  const c = await connect(n.port).catch(() => null);
  if (!c) return { code: "no connection" };
  const r = await Promise.race([c.ask(request), sleep(ms).then(() => ({ code: "no answer" }))]);
  c.ws.terminate();
  return r;
}
const commit = (n, changes, more) => ask(n, { op: "commit", do: changes, ...more });
const read = async (n, query, more) => {
  const r = await ask(n, { op: "query", members: { m: { query } }, ...more });
  return {
    revision: r.revision,
    rows: r.members?.m.rows,
    code: r.code ?? r.members?.m.error?.code,
  };
};
module.exports = { start, until, allReady, mustBeReady, leader, cli, ask, commit, read };
