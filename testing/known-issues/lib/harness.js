// What the case scripts share: a cluster of real processes, a raw client, a paced writer and a bystander.
const WebSocket = require("ws");
const fs = require("node:fs");
const os = require("node:os");
const path = require("node:path");
const cp = require("node:child_process");
const { Worker, isMainThread, parentPort, workerData } = require("node:worker_threads");
const [LAUNCHER, PORT] = [process.argv[2], +process.argv[3]];
const E = (k, d) =>
  process.env[k] === undefined
    ? d
    : Number.isNaN(+process.env[k])
      ? process.env[k]
      : +process.env[k];
const sleep = (ms) => new Promise((r) => setTimeout(r, ms));
const now = () => performance.now();
const pct = (a, p) =>
  a.length
    ? +[...a].sort((x, y) => x - y)[Math.min(a.length - 1, Math.floor(a.length * p))].toFixed(1)
    : NaN;
const dist = (a) => ({ n: a.length, p50: pct(a, 0.5), p99: pct(a, 0.99), max: pct(a, 1) });
const log = (...a) => console.log(...a.map((x) => (typeof x === "string" ? x : JSON.stringify(x))));
let seed = 1;
function rnd() {
  seed = (seed * 48271) % 2147483647;
  return seed / 2147483647;
}
const nodes = [];
const cleanups = [];
let DIR;
async function ready(n, ms = 60000) {
  for (const end = now() + ms; now() < end && n.up; await sleep(100))
    try {
      if ((await fetch(`${n.url}/readyz`, { signal: AbortSignal.timeout(1000) })).ok) return true;
    } catch {}
  return false;
}
async function cluster({ voters = 1, java = "", shell = "", args = [], data } = {}) {
  DIR ??= fs.mkdtempSync(path.join(os.tmpdir(), "abreast-"));
  const at = [...Array(voters).keys()].map((i) => `127.0.0.1:${PORT + 3 * i}`);
  const made = at.map((a, i) => {
    const n = {
      url: `http://${a}`,
      port: PORT + 3 * i,
      log: `${DIR}/${nodes.length}.log`,
      data: data?.(i) ?? `${DIR}/${nodes.length}`,
    };
    n.start = () => {
      const out = fs.openSync(n.log, "a");
      n.p = cp.spawn(
        "bash",
        [
          "-c",
          `${shell}\nexec "$@"`,
          "-",
          LAUNCHER,
          "node",
          "--data",
          n.data,
          "--listen",
          a,
          "--voters",
          at.join(),
          ...args,
        ],
        {
          cwd: DIR,
          stdio: ["ignore", out, out],
          env: {
            ...process.env,
            ABREAST_JAVA_OPTS: `${java} ${process.env.ABREAST_JAVA_OPTS ?? ""}`,
          },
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
    };
    n.stop = (sig = "SIGKILL") => {
      if (n.up) n.p.kill(sig);
      return n.gone;
    };
    n.rss = () => {
      try {
        return Math.round(
          +/VmRSS:\s+(\d+)/.exec(fs.readFileSync(`/proc/${n.p.pid}/status`, "utf8"))[1] / 1024,
        );
      } catch {
        return NaN;
      }
    };
    n.cpu = () => {
      const f = fs.readFileSync(`/proc/${n.p.pid}/stat`, "utf8").split(" ");
      return (+f[13] + +f[14]) / 100;
    };
    n.tail = (k = 5) =>
      fs
        .readFileSync(n.log, "utf8")
        .trim()
        .split("\n")
        .slice(-k)
        .map((l) => l.slice(0, 220))
        .join("\n");
    n.metrics = async () =>
      Object.fromEntries(
        [
          ...(await (await fetch(`${n.url}/metrics`)).text()).matchAll(/^abreast_(\S+) (\S+)$/gm),
        ].map((m) => [m[1], +m[2]]),
      );
    nodes.push(n);
    n.start();
    return n;
  });
  for (const n of made) if (!(await ready(n))) throw Error(`node did not start: ${n.tail()}`);
  return made;
}
async function connect(port = PORT) {
  const ws = new WebSocket(`ws://127.0.0.1:${port}/v1/ws`, { maxPayload: 1 << 27 });
  const waits = new Map();
  const groups = new Map();
  let id = 0;
  let closed = false;
  await new Promise((ok, no) => {
    ws.once("message", ok);
    ws.once("error", no);
  });
  ws.on("error", () => {});
  ws.on("close", () => {
    closed = true;
    const e = { op: "error", code: "closed" };
    for (const w of waits.values()) w(e);
    groups.forEach((g) => {
      g.error ??= e;
      g.first(g);
    });
  });
  ws.on("message", (b) => {
    const m = JSON.parse(b);
    const g = groups.get(m.id);
    if (!g) {
      waits.get(m.id)?.(m);
      return waits.delete(m.id);
    }
    if (m.op === "lagging") g.lag = Math.max(g.lag, m.ms);
    if (m.op === "error") {
      g.error = m;
      g.first(g);
    }
    if (m.op === "unsubscribed") groups.delete(m.id);
    if (m.op !== "snapshot" && m.op !== "delta") return;
    if (m.revision <= g.revision || (m.op === "delta" && m.base !== g.revision))
      throw Error("revisions out of order");
    if (m.op === "snapshot") g.rows = {};
    for (const [k, d] of Object.entries(m.members ?? {})) {
      if (d.rows || d.error) {
        g.rows[k] = d.rows ?? d;
        continue;
      }
      for (const p of (d.remove ?? []).reverse()) g.rows[k].splice(p, 1);
      for (const [p, r] of d.add ?? []) g.rows[k].splice(p, 0, r);
      if (g.rows[k].length !== d.count) throw Error("bad count");
    }
    g.revision = m.revision;
    g.time = m.time;
    g.pushes++;
    g.first(g);
    g.on?.(g, m);
  });
  const send = (o) => closed || ws.send(JSON.stringify(o));
  const ask = (o) =>
    new Promise((r) => {
      if (closed) return r({ op: "error", code: "closed" });
      waits.set(++id, r);
      send({ ...o, id });
    });
  const c = {
    ws,
    send,
    ask,
    commit: (d, x) => ask({ op: "commit", do: d, ...x }),
    must: async (d) => {
      const r = await c.commit(d);
      if (r.op !== "committed") throw Error(JSON.stringify(r));
      return r;
    },
    load: async (n, f, step = 10000) => {
      for (let i = 0; i < n; i += step) {
        const d = [];
        for (let j = i; j < Math.min(n, i + step); j++) d.push(...[f(j)].flat());
        await c.must(d);
      }
    },
    read: async (query, params, x) => {
      const r = await ask({ op: "query", members: { m: { query, params } }, ...x });
      return r.members?.m.rows ?? r.members?.m.error ?? r;
    },
    group: (members, on) => {
      const g = { id: ++id, members, revision: -1, pushes: 0, lag: 0, on, c };
      g.ready = new Promise((r) => (g.first = r));
      groups.set(id, g);
      send({ op: "subscribe", id, members });
      g.close = () => send({ op: "unsubscribe", id: g.id });
      return g;
    },
    watch: (query, params, on) => c.group({ m: { query, params } }, on),
  };
  return c;
}
// A bystander on its own thread: 50 commits/s to one vertex that it watches, and 10 new one-vertex views and reads a second.
function bystander(port = PORT) {
  const w = new Worker(__filename, { workerData: { port } });
  const next = () => new Promise((r) => w.once("message", r));
  return next().then(() => ({
    take: () => {
      w.postMessage(0);
      return next();
    },
  }));
}
async function bystanderMain() {
  const c = await connect(workerData.port);
  const s = { ack: [], push: [], open: [], read: [] };
  const errors = {};
  const due = new Map();
  const open = new Set();
  let n = 0;
  const note = (e) => {
    if (e) errors[e.code] = (errors[e.code] ?? 0) + 1;
  };
  await c.must([{ put: ["Canary", 0], set: { n: 0 } }]);
  const g = c.watch("MATCH (c:Canary {id: 0}) RETURN c.n", {}, (g) => {
    for (const [k, t] of due)
      if (k <= g.rows.m[0][0]) {
        s.push.push(now() - t);
        due.delete(k);
      }
  });
  await g.ready;
  const timed = (kind, p) => {
    const o = { kind, t: now() };
    open.add(o);
    p.then((e) => {
      open.delete(o);
      e ? note(e) : s[kind].push(now() - o.t);
    });
  };
  setInterval(() => {
    due.set(++n, now());
    timed(
      "ack",
      c.commit([{ put: ["Canary", 0], set: { n } }]).then((r) => r.code && r),
    );
  }, 20);
  setInterval(() => {
    const q = "MATCH (c:Canary {id: $i}) RETURN c.n";
    const h = c.watch(q, { i: n + 1 });
    timed(
      "open",
      h.ready.then(() => {
        h.close();
        return h.error;
      }),
    );
    timed(
      "read",
      c.read(q, { i: 0 }).then((r) => r.code && r),
    );
  }, 100);
  parentPort.on("message", () => {
    for (const o of open) s[o.kind].push(now() - o.t); // still waiting: counts as at least this long
    if (!g.error) for (const t of due.values()) s.push.push(now() - t);
    parentPort.postMessage({
      ack: dist(s.ack),
      push: dist(s.push),
      open: dist(s.open),
      read: dist(s.read),
      errors,
      ended: g.error?.code,
    });
    for (const k in s) s[k] = [];
  });
  parentPort.postMessage(0);
}
function run(main) {
  if (!PORT) {
    log("usage: node SCRIPT LAUNCHER PORT");
    process.exit(2);
  }
  let ending = false;
  const end = async (code) => {
    if (ending) return;
    ending = true;
    await Promise.all(nodes.map((n) => n.stop()));
    for (const f of cleanups) f();
    if (DIR) fs.rmSync(DIR, { recursive: true, force: true });
    process.exit(code);
  };
  const fail = (e) => {
    if (!ending) console.error(e);
    end(2);
  };
  for (const s of ["SIGINT", "SIGTERM"]) process.on(s, () => end(2));
  process.on("uncaughtException", fail);
  main().then((ok) => {
    // Node itself exits with 1 if a script can't be loaded, so the runner also looks for this line.
    if (!ok && !ending) log("The bug showed.");
    end(ok ? 0 : 1);
  }, fail);
}
if (!isMainThread) bystanderMain();
module.exports = {
  E,
  sleep,
  now,
  pct,
  dist,
  log,
  rnd,
  ready,
  cluster,
  connect,
  bystander,
  run,
  nodes,
  cleanups,
  LAUNCHER,
  PORT,
  fs,
  os,
  path,
  cp,
  WebSocket,
  folder: () => DIR,
};
