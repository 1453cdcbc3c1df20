// What the follower's cases share: a PostgreSQL server of their own, and the follower as a process.
const cp = require("node:child_process");
const fs = require("node:fs");
const os = require("node:os");
const path = require("node:path");
const { Client } = require("pg");
const { LAUNCHER, PORT, now, until, startedNodes, cleanups } = require("./harness");
const { jvm, withJavaOptions, cluster } = require("./nodes");
const { connect } = require("./requests");

const root = process.getuid() === 0;
const newestVersion = () => Math.max(...fs.readdirSync("/usr/lib/postgresql"));
const program = (name) =>
  `${process.env.PG_BIN ?? `/usr/lib/postgresql/${newestVersion()}/bin`}/${name}`;
const asOwner = (c) => (root ? ["runuser", ["-u", "postgres", "--", ...c]] : [c[0], c.slice(1)]);
const sh = (...c) => cp.execFileSync(...asOwner(c), { cwd: os.tmpdir(), stdio: "pipe" }).toString();
const shAsync = (...c) =>
  new Promise((r) => cp.execFile(...asOwner(c), { cwd: os.tmpdir() }, (e) => r(!e)));

/** Starts a server. */
async function postgres(settings = {}, port = PORT + 20) {
  const top = sh("mktemp", "-d", path.join(os.tmpdir(), "abreast-pg-XXXXXX")).trim();
  const dir = `${top}/data`;
  const pg = { top, dir, port, url: `postgres://postgres@127.0.0.1:${port}/postgres` };
  pg.ctl = (...a) => shAsync(program("pg_ctl"), "-D", dir, "-l", `${top}/log`, ...a);
  pg.start = async () => {
    if (!(await pg.ctl("-w", "start"))) throw Error(`PostgreSQL did not start: ${pg.log()}`);
  };
  pg.log = () => fs.readFileSync(`${top}/log`, "utf8").slice(-3000);
  pg.session = async (database = "postgres") => {
    const c = new Client({ host: "127.0.0.1", port, user: "postgres", database });
    c.on("error", () => {});
    await c.connect();
    return c;
  };
  // Each text is one transaction, and all share a session. It gives the rows of the last.
  pg.sql = async (...texts) => {
    const c = await pg.session();
    let r;
    try {
      for (const text of texts) r = await c.query({ text, rowMode: "array" });
    } finally {
      await c.end();
    }
    return (Array.isArray(r) ? r.at(-1) : r).rows;
  };
  cleanups.push(() => {
    try {
      sh(program("pg_ctl"), "-D", dir, "-m", "immediate", "-w", "stop");
    } catch {}
    fs.rmSync(top, { recursive: true, force: true });
  });

  await shAsync(
    program("initdb"),
    "-D",
    dir,
    "-U",
    "postgres",
    "-A",
    "trust",
    "-E",
    "UTF8",
    "--locale=C",
    "--no-sync",
  );
  const all = {
    port,
    listen_addresses: "127.0.0.1",
    unix_socket_directories: "",
    wal_level: "logical",
    fsync: "off",
    ...settings,
  };
  fs.appendFileSync(
    `${dir}/postgresql.conf`,
    Object.entries(all)
      .map(([k, v]) => `${k} = '${v}'\n`)
      .join(""),
  );
  await pg.start();
  return pg;
}

function follow(url, args = [], launcher = LAUNCHER) {
  const f = { out: "", up: true };
  const t0 = now();
  f.p = cp.spawn(
    launcher,
    ["follow", url, "--url", startedNodes.map((n) => n.url).join(), ...args],
    {
      stdio: ["ignore", "pipe", "pipe"],
      env: withJavaOptions(jvm("1g")),
    },
  );
  for (const s of [f.p.stdout, f.p.stderr])
    s.on("data", (b) => {
      f.out += b;
      if (process.env.VERBOSE) process.stdout.write(`  [${((now() - t0) / 1000).toFixed(1)}] ${b}`);
    });
  f.gone = new Promise((r) =>
    f.p.on("close", (c, s) => {
      f.up = false;
      f.exit = c ?? s;
      r();
    }),
  );
  f.stop = (sig = "SIGKILL") => {
    if (f.up) f.p.kill(sig);
    return f.gone;
  };
  f.last = () => f.out.trim().split("\n").at(-1).slice(0, 300);
  f.state = () => `${f.up ? "running" : "stopped"}, and last said: ${f.last()}`;
  f.settled = async (ms = 60000) => {
    await until(() => !f.up || /The graph is ready/.test(f.out), ms);
    return f;
  };
  f.ready = async (ms) => {
    await f.settled(ms);
    if (!f.up || !/The graph is ready/.test(f.out))
      throw Error(`the follower is not ready: ${f.out}`);
    return f;
  };
  cleanups.unshift(() => f.up && f.p.kill("SIGKILL"));
  return f;
}

// A node, a server with this schema and a table `mark`, and a client. After `drain`, the follower has stopped or applied all.
async function nodeAndPostgres(schema, { settings, node = {} } = {}) {
  const [nodes, pg] = await Promise.all([
    cluster({ java: jvm("1g"), ...node }),
    postgres(settings),
  ]);
  await pg.sql(
    `CREATE TABLE mark (id int PRIMARY KEY, n int); INSERT INTO mark VALUES (1, 0);${schema}`,
  );
  const c = await connect();
  const drain = async (f, ms = 30000) => {
    const [[n]] = await pg.sql("UPDATE mark SET n = n + 1 RETURNING n");
    if (
      !(await until(
        async () => !f.up || (await c.read("MATCH (m:mark) RETURN m.n"))[0]?.[0] === n,
        ms,
      ))
    )
      throw Error(`the follower is stuck: ${f.out}`);
  };
  return { nodes, pg, c, drain };
}

module.exports = { postgres, follow, nodeAndPostgres };
