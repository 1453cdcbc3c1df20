// The shipped clients and the node's page, and groups that show how long a console is stale.
const cp = require("node:child_process");
const path = require("node:path");
const readline = require("node:readline");
const { pathToFileURL } = require("node:url");
const { ROOT, LAUNCHER, sleep, now, until, list, writeFile, cleanups } = require("./harness");

const jsModule = (file) => import(pathToFileURL(`${ROOT}/clients/js/${file}`));
const jsClient = () => jsModule("src/node.js");

/** Runs one source file with the Java client. `say` sends it a line, and `next` gives its next line of output. */
function javaProgram(source, args) {
  const jars = path.join(LAUNCHER, "../../lib/*");
  const child = cp.spawn(
    process.env.JAVA_HOME ? `${process.env.JAVA_HOME}/bin/java` : "java",
    ["-Xmx1g", "-cp", jars, writeFile("Main.java", source), ...args],
    { stdio: ["pipe", "pipe", "inherit"] },
  );
  cleanups.push(() => child.kill("SIGKILL"));
  const lines = readline.createInterface({ input: child.stdout })[Symbol.asyncIterator]();
  return {
    say: (line = "") => child.stdin.write(`${line}\n`),
    async next() {
      const line = await lines.next();
      if (line.done) throw Error("the Java program ended");
      return line.value;
    },
  };
}

/** Calls `open` with one key for `near` after another, until the client that it makes settles at this address. */
async function clientAt(url, open) {
  for (let near = 0; near < 100; near++) {
    const client = open(`${near}`);
    if ((await until(() => client.node, 5000)) === url) return client;
    client.close();
    await sleep(100);
  }
  throw Error(`no client settles at ${url}`);
}

/** Members that no node has evaluated yet, which take at least so long, and how long as many others took at best. */
async function slowMembers(client, leastMs) {
  await client.commit({ do: list(2000, (i) => ({ put: ["Truck", i], set: { x: i } })) });
  const query =
    "MATCH (t:Truck) RETURN sum(reduce(s = $salt, i IN range(1, 1000) | s + sin(i * t.x)))";
  let salt = 0.5;
  const members = (count) =>
    Object.fromEntries(list(count, (i) => [`panel ${i}`, { query, params: { salt: ++salt } }]));
  async function time(count) {
    const began = now();
    const group = client.watch(
      members(count),
      () => {},
      () => {},
    );
    await group.sync();
    group.close();
    return now() - began;
  }
  for (let count = 2; count <= 1000; count = Math.ceil(count * 1.5)) {
    let ms = await time(count);
    if (ms >= leastMs) ms = Math.min(ms, await time(count));
    if (ms >= leastMs) return { members: members(count), ms };
  }
  throw Error("no group was slow enough");
}

/** Its `onState` is a group's listener, and its `ms` adds up how long that group has been stale. */
function staleClock() {
  let since;
  const clock = {
    ms: 0,
    onState({ live }) {
      if (live && since) clock.ms += now() - since;
      since = live ? undefined : (since ?? now());
    },
  };
  return clock;
}

module.exports = { jsClient, javaProgram, clientAt, slowMembers, staleClock };
