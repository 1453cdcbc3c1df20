// For cases that handle nodes one by one, as an operator does: a node with any list of voters, the command line, a small disk, and a checked writer.
const {
  sleep,
  now,
  connect,
  ready,
  nodes,
  cleanups,
  LAUNCHER,
  PORT,
  fs,
  os,
  path,
  cp,
} = require("./harness");
let DIR;
function dir() {
  if (!DIR) {
    DIR = fs.mkdtempSync(path.join(os.tmpdir(), "abreast-"));
    cleanups.push(() => fs.rmSync(DIR, { recursive: true, force: true }));
  }
  return DIR;
}
const at = (i) => `127.0.0.1:${PORT + 3 * i}`;
function node(i, voters, data = `${dir()}/${i}`, args = [], launcher = LAUNCHER) {
  const n = {
    i,
    at: at(i),
    url: `http://${at(i)}`,
    port: PORT + 3 * i,
    data,
    voters,
    args,
    log: `${dir()}/${i}-${nodes.length}.log`,
  };
  n.start = (list = n.voters) => {
    const out = fs.openSync(n.log, "a");
    n.voters = list;
    n.from = fs.statSync(n.log).size;
    n.exit = undefined;
    n.p = cp.spawn(
      launcher,
      ["node", "--data", n.data, "--listen", n.at, "--voters", list.map(at).join(), ...n.args],
      {
        cwd: dir(),
        stdio: ["ignore", out, out],
        env: { ...process.env, ABREAST_JAVA_OPTS: `-Xmx1g ${process.env.ABREAST_JAVA_OPTS ?? ""}` },
      },
    );
    n.up = true;
    n.gone = new Promise((r) =>
      n.p.on("exit", (c, s) => {
        n.up = false;
        n.exit = c ?? s;
        r();
      }),
    );
    return n;
  };
  n.stop = (sig = "SIGKILL") => {
    if (n.up) n.p.kill(sig);
    return n.gone;
  };
  n.said = () => fs.readFileSync(n.log).subarray(n.from).toString(); // since its last start
  n.tail = (k = 5) =>
    n
      .said()
      .trim()
      .split("\n")
      .filter((l) => !/^\s+(at |\.\.\.)/.test(l))
      .slice(-k)
      .map((l) => `    | ${l.replace(/^\S+ /, "").slice(0, 330)}`)
      .join("\n");
  n.status = () =>
    fetch(`${n.url}/v1/status`, { signal: AbortSignal.timeout(3000) }).then(
      (r) => r.json(),
      () => null,
    );
  n.metrics = async () =>
    Object.fromEntries(
      [...(await (await fetch(`${n.url}/metrics`)).text()).matchAll(/^abreast_(\S+) (\S+)$/gm)].map(
        (m) => [m[1], +m[2]],
      ),
    );
  n.rss = () =>
    Math.round(
      +/VmRSS:\s+(\d+)/.exec(fs.readFileSync(`/proc/${n.p.pid}/status`, "utf8"))[1] / 1024,
    );
  n.files = (sub) =>
    fs
      .readdirSync(`${n.data}/${sub}`)
      .sort()
      .map((f) => `${n.data}/${sub}/${f}`);
  nodes.push(n);
  return n.start();
}
// Voters of the older build whose launcher this variable names, once they are ready.
async function olderVoters(variable, voters) {
  const launcher = process.env[variable];
  if (!launcher) throw Error(`set ${variable}`);
  const ns = voters.map((i) => node(i, voters, undefined, [], launcher));
  for (const n of ns)
    if (!(await ready(n))) throw Error(`the older build did not start: ${n.tail()}`);
  return ns;
}
// Stops a node of an older build, and starts this build on its folder.
async function upgrade(old, voters = old.voters) {
  await old.stop("SIGTERM");
  return node(old.i, voters);
}
// Three voters of release 0.3.0 at feature level 2, of which the first few then run this build.
async function halfUpgraded(upgraded) {
  const ns = await olderVoters("RELEASED_LAUNCHER", [0, 1, 2]);
  const reach = async (level) => {
    for (const end = now() + 30000; (await ns[0].status())?.feature_level < level; await sleep(100))
      if (now() > end) throw Error(`level ${level} was not reached`);
  };
  await reach(2);
  for (let i = 0; i < upgraded; i++) {
    ns[i] = await upgrade(ns[i]);
    if (!(await ready(ns[i]))) throw Error(`the upgrade failed: ${ns[i].tail()}`);
  }
  if (upgraded === ns.length) await reach(3);
  return ns;
}
function cli(...args) {
  let p;
  const done = new Promise(
    (r) =>
      (p = cp.execFile(
        LAUNCHER,
        args,
        { env: { ...process.env, ABREAST_JAVA_OPTS: "-Xmx1g" } },
        (e, o, s) => r({ rc: e ? (e.code ?? e.signal) : 0, text: (o + s).trim() }),
      )),
  );
  return Object.assign(done, { p });
}
async function leader(ns, ms = 20000) {
  for (const end = now() + ms; now() < end; await sleep(100))
    for (const n of ns) if (n.up && (await n.status())?.role === "leader") return n;
}
// Commits through whichever of ns() is up, retrying with writer and seq. check() compares every acknowledged commit with a node.
function writer(ns, { lanes = 8, gap = 20, extra = () => [] } = {}) {
  const w = {
    acked: new Map(),
    revisions: new Set(),
    repeats: 0,
    backwards: 0,
    top: 0,
    codes: {},
    stall: 0,
    on: true,
  };
  const name = `w${Math.random()}`;
  let next = 0;
  let last = now();
  const lane = async (k) => {
    for (let c, seq; w.on || seq; ) {
      if (!c) {
        const up = ns().filter((n) => n.up);
        c =
          up.length &&
          (await Promise.race([connect(up[k++ % up.length].port).catch(() => null), sleep(1500)]));
        if (!c) {
          await sleep(100);
          if (w.quit) return;
          continue;
        }
      }
      if (!seq) {
        seq = ++next;
        w[`d${seq}`] = [{ put: ["W", seq] }, { put: ["Sum", 0], add: { n: 1 } }, ...extra(seq)];
      }
      w[`f${seq}`] ??= w.top;
      const floor = w[`f${seq}`];
      const r = await Promise.race([
        c.commit(w[`d${seq}`], { writer: name, seq }),
        sleep(5000).then(() => ({ code: "silent" })),
      ]);
      if (r.op === "committed") {
        if (w.revisions.has(r.revision)) w.repeats++;
        if (r.revision <= floor) w.backwards++;
        w.revisions.add(r.revision);
        w.acked.set(seq, r.revision);
        w.top = Math.max(w.top, r.revision);
        w.stall = Math.max(w.stall, now() - last);
        last = now();
        delete w[`d${seq}`];
        delete w[`f${seq}`];
        seq = 0;
        await sleep(gap);
      } else {
        w.codes[r.code] = (w.codes[r.code] ?? 0) + 1;
        c.ws.terminate();
        c = null;
        await sleep(50);
        if (w.quit) return;
      }
    }
  };
  const all = Promise.all([...Array(lanes).keys()].map(lane));
  w.stop = async (ms = 10000) => {
    w.on = false;
    await Promise.race([all, sleep(ms)]);
    w.quit = true;
  };
  w.take = () => {
    const s = Math.round(Math.max(w.stall, now() - last));
    w.stall = 0;
    return s;
  };
  w.check = async (n) => {
    const mine = [...w.acked.keys()];
    const c = await connect(n.port);
    const r = await c.ask({
      op: "query",
      members: {
        w: { query: "MATCH (w:W) RETURN collect(w.id)" },
        s: { query: "MATCH (s:Sum) RETURN s.n" },
      },
    });
    c.ws.close();
    if (!r.members) return { error: r.code, message: r.message };
    const have = new Set(r.members.w.rows[0][0]);
    return {
      acked: mine.length,
      lost: mine.filter((s) => !have.has(s)).length,
      twice: (r.members.s.rows[0]?.[0] ?? 0) - have.size,
      repeats: w.repeats,
      backwards: w.backwards,
    };
  };
  return w;
}
module.exports = {
  dir,
  at,
  node,
  olderVoters,
  upgrade,
  halfUpgraded,
  cli,
  leader,
  writer,
};
