// One node, a folder for input files, and the `abreast` command pointed at that node.
const h = require("./harness");
const { fs, path, cp, LAUNCHER, log } = h;
async function setUp(options = {}) {
  const [node] = await h.cluster({ java: "-Xmx1g -XX:ActiveProcessorCount=4", ...options });
  const dir = path.join(h.folder(), "in");
  fs.mkdirSync(dir);
  const env = { ...process.env, ABREAST_JAVA_OPTS: "-Xmx1g -XX:ActiveProcessorCount=2" };
  const children = new Set();
  h.cleanups.push(() => {
    for (const p of children) p.kill("SIGKILL");
  });
  const start = (command, args, { url = node.url, stdout = "pipe" } = {}) => {
    const p = cp.spawn(LAUNCHER, [command, "--url", url, ...args], {
      cwd: dir,
      env,
      stdio: ["ignore", stdout, "pipe"],
    });
    let out = "";
    let err = "";
    children.add(p);
    p.stdout?.on("data", (b) => (out += b));
    p.stderr.on("data", (b) => (err += b));
    p.done = new Promise((r) =>
      p.on("close", (code, signal) => {
        children.delete(p);
        r({ code: code ?? signal, out, err });
      }),
    );
    return p;
  };
  const show = (r) =>
    log(
      `${(r.out + r.err.replace("Checking the files\n", ""))
        .trim()
        .split("\n")
        .map((l) => `    ${l.slice(0, 240)}`)
        .join("\n")}\n    exit ${r.code}`,
    );
  const abreast = async (command, ...args) => {
    log(`  $ abreast ${command} ${args.join(" ")}`);
    const r = await start(command, args).done;
    show(r);
    return r;
  };
  const c = await h.connect();
  const read = async (q, params) => {
    const rows = await c.read(q, params);
    if (!Array.isArray(rows)) throw Error(JSON.stringify(rows));
    return rows;
  };
  return {
    node,
    dir,
    c,
    start,
    show,
    abreast,
    read,
    one: async (q, params) => (await read(q, params))[0]?.[0],
    file: (name, text) => fs.writeFileSync(path.join(dir, name), text),
    wipe: () => c.must([{ cypher: "MATCH (n) DETACH DELETE n" }]),
  };
}
const lines = (n, f) => Array.from({ length: n }, (_, i) => `${f(i)}\n`).join("");
const same = (a, b) => JSON.stringify(a) === JSON.stringify(b);
module.exports = { ...h, setUp, lines, same, CONTROL: !!h.E("CONTROL", 0) };
