// One node, a folder for input files, and the `abreast` command pointed at that node.
const h = require("./harness");
const { fs, path, cp, LAUNCHER, log } = h;
async function setUp(options = {}) {
  const [node] = await h.cluster({ java: "-Xmx1g -XX:ActiveProcessorCount=4", ...options });
  const dir = path.join(h.folder(), "in");
  fs.mkdirSync(dir);
  const env = { ...process.env, ABREAST_JAVA_OPTS: "-Xmx1g -XX:ActiveProcessorCount=2" };
  const start = (args, { url = node.url, launcher = LAUNCHER } = {}) => {
    const p = cp.spawn(launcher, [args[0], "--url", url, ...args.slice(1)], { cwd: dir, env });
    h.cleanups.push(() => p.kill("SIGKILL"));
    p.text = "";
    for (const stream of [p.stdout, p.stderr]) stream.on("data", (b) => (p.text += b));
    p.done = new Promise((r) =>
      p.on("close", (code, signal) => {
        log(
          `$ abreast ${args.join(" ")}\n${p.text.trim().replace(/^/gm, "    ")}\n    exit ${code ?? signal}`,
        );
        r(code ?? signal);
      }),
    );
    return p;
  };
  const c = await h.connect();
  return {
    node,
    dir,
    c,
    start,
    abreast: (...args) => start(args).done,
    one: async (query) => (await c.read(query))[0]?.[0],
    file: (name, text) => fs.writeFileSync(path.join(dir, name), text),
  };
}
const lines = (n, f) => Array.from({ length: n }, (_, i) => `${f(i)}\n`).join("");
module.exports = { ...h, setUp, lines, CONTROL: !!h.E("CONTROL", 0) };
