// Loads the shipped clients for a case: JavaScript from its folder (after `npm ci` there), and Java from the launcher's lib folder.
const { sleep, now, cleanups, LAUNCHER, fs, os, path, cp } = require("./harness");
const { pathToFileURL } = require("node:url");
const net = require("node:net");
const home = () => {
  if (!process.argv[4]) throw Error("usage: node SCRIPT LAUNCHER PORT JS_CLIENT_FOLDER");
  return path.resolve(process.argv[4]);
};
const js = () => import(pathToFileURL(path.join(home(), "src/node.js")));
// Runs one source file with the Java client. next() gives its next line of output.
function java(program, args = [], options = ["-Xmx1g"]) {
  const dir = fs.mkdtempSync(path.join(os.tmpdir(), "abreast-java-"));
  const file = `${dir}/Main.java`;
  fs.writeFileSync(file, program);
  const lib =
    process.env.ABREAST_LIB ?? path.join(path.dirname(fs.realpathSync(LAUNCHER)), "../lib");
  const err = fs.openSync(`${dir}/err`, "a");
  const p = cp.spawn(
    process.env.JAVA_HOME ? `${process.env.JAVA_HOME}/bin/java` : "java",
    [
      ...options,
      "-XX:ActiveProcessorCount=3",
      "-Dstdout.encoding=UTF-8",
      "-cp",
      `${lib}/*`,
      file,
      ...args,
    ],
    { stdio: ["pipe", "pipe", err] },
  );
  const lines = require("node:readline")
    .createInterface({ input: p.stdout })
    [Symbol.asyncIterator]();
  const said = () => fs.readFileSync(`${dir}/err`, "utf8");
  cleanups.push(() => {
    p.kill("SIGKILL");
    fs.rmSync(dir, { recursive: true, force: true });
  });
  return {
    p,
    said,
    say: (line = "") => p.stdin.write(`${line}\n`),
    next: async () => {
      const l = await lines.next();
      if (l.done) throw Error(`the Java program ended: ${said()}`);
      return l.value;
    },
  };
}
async function until(test, ms) {
  for (const end = now() + ms; now() < end; await sleep(20)) if (await test()) return true;
  return false;
}
// A TCP proxy on loopback. `to` is its target, mute drops what the node sends, and cut() ends its connections.
function proxy(port, to) {
  const x = {
    url: `http://127.0.0.1:${port}`,
    to,
    mute: false,
    open: new Set(),
    made: 0,
    cut: () => {
      for (const s of x.open) s.destroy();
    },
  };
  const server = net
    .createServer((a) => {
      if (!x.to) return a.destroy();
      const b = net.connect(x.to, "127.0.0.1");
      x.made++;
      for (const s of [a, b]) {
        x.open.add(s);
        s.setNoDelay();
        s.on("error", () => {});
        s.on("close", () => {
          x.open.delete(s);
          a.destroy();
          b.destroy();
        });
      }
      a.pipe(b);
      b.on("data", (d) => x.mute || a.write(d));
    })
    .listen(port, "127.0.0.1");
  cleanups.push(() => server.close());
  return x;
}
module.exports = { js, java, until, proxy };
