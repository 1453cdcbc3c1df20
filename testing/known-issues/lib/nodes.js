// Nodes and commands of any release, as real processes.
const cp = require("node:child_process");
const fs = require("node:fs");
const {
  ROOT,
  LAUNCHER,
  PORT,
  until,
  list,
  log,
  dir,
  startedNodes,
  cleanups,
} = require("./harness");

/** The launcher of an earlier release, by default the last one. It is built if need be. */
const release = (...version) =>
  cp.execFileSync(`${ROOT}/scripts/build-release`, version, { encoding: "utf8" }).trim();

/**
 * In the script's process group, a paused node would get SIGHUP once the shell that began the run ends.
 * `detached` would also give it a session, and with that a larger share of the CPU.
 */
const IN_OWN_GROUP = ["perl", "-e", 'setpgrp; exec @ARGV or die "$ARGV[0]: $!"', "--"];

const address = (i) => `127.0.0.1:${PORT + 3 * i}`;
const jvm = (heap, cores = 4) => `-Xmx${heap} -XX:ActiveProcessorCount=${cores}`;
const withJavaOptions = (options) => ({
  ...process.env,
  ABREAST_JAVA_OPTS: `${options} ${process.env.ABREAST_JAVA_OPTS ?? ""}`,
});

/**
 * Node number i, not yet started. Each start reads its settings afresh: `data`, `args`, `launcher`,
 * `java` for the JVM's options, `env`, `shell` for commands that come before it, and `addressOf` for a voter's number.
 */
function unstartedNode(i, settings) {
  const get = (route, ms) => fetch(n.url + route, { signal: AbortSignal.timeout(ms) });
  let logStart = 0;
  const n = {
    i,
    at: address(i),
    url: `http://${address(i)}`,
    port: PORT + 3 * i,
    data: `${dir()}/${i}`,
    log: `${dir()}/${i}-${startedNodes.length}.log`,
    args: [],
    java: "-Xmx1g",
    shell: "",
    addressOf: address,
    up: false,
    ...settings,
    start(voters = n.voters) {
      const out = fs.openSync(n.log, "a");
      logStart = fs.fstatSync(out).size;
      const options = [
        "--data",
        n.data,
        "--listen",
        n.at,
        "--voters",
        voters.map(n.addressOf).join(),
      ];
      const command = [n.launcher ?? LAUNCHER, "node", ...options, ...n.args];
      n.p = cp.spawn("bash", ["-c", `${n.shell}\nexec "$@"`, "-", ...IN_OWN_GROUP, ...command], {
        cwd: dir(),
        stdio: ["ignore", out, out],
        env: { ...withJavaOptions(n.java), ...n.env },
      });
      fs.closeSync(out);
      n.gone = new Promise((resolve) =>
        n.p.on("exit", (code, signal) => {
          Object.assign(n, { up: false, exit: code ?? signal });
          resolve();
        }),
      );
      return Object.assign(n, { voters, up: true, exit: undefined });
    },
    signal: (name) => n.up && n.p.kill(name),
    stop(signal = "SIGKILL") {
      n.signal(signal);
      n.signal("SIGCONT");
      return n.gone;
    },
    /** Its log since its last start. */
    said: () => fs.readFileSync(n.log).subarray(logStart).toString(),
    /** The matching lines of its log, of all starts. */
    linesWith: (pattern) =>
      fs
        .readFileSync(n.log, "utf8")
        .split("\n")
        .filter((line) => pattern.test(line)),
    tail: (count = 5) =>
      n
        .said()
        .trim()
        .split("\n")
        .filter((line) => !/^\s+(at |\.\.\.)/.test(line))
        .slice(-count)
        .map((line) => line.slice(0, 330))
        .join("\n"),
    status: () => http(n, "/v1/status", undefined, 3000).catch(() => null),
    isReady: () =>
      get("/readyz", 1000)
        .then((answer) => answer.text().then(() => answer.ok))
        .catch(() => false),
    async metrics() {
      const lines = (await (await get("/metrics", 30000)).text()).matchAll(
        /^abreast_(\S+) (\S+)$/gm,
      );
      return Object.fromEntries([...lines].map(([, name, value]) => [name, +value]));
    },
  };
  startedNodes.push(n);
  return n;
}

/** The node's answer as JSON. The request has the token among the node's settings, if there is one. */
async function http(n, route, body, ms = 60000) {
  const answer = await fetch(n.url + route, {
    method: body ? "POST" : "GET",
    headers: n.token ? { authorization: `Bearer ${n.token}` } : {},
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(ms),
  });
  return answer.json();
}

const startNode = (i, voters, settings) => unstartedNode(i, settings).start(voters);

/** Whether the node gets ready before it exits or the time is up. */
const ready = async (n, ms = 60000) => !!(await until(() => !n.up || n.isReady(), ms)) && n.up;

/** Whether the nodes are all ready at one moment. */
const allReady = (nodes, ms = 60000) =>
  until(async () => (await Promise.all(nodes.map((n) => n.isReady()))).every(Boolean), ms);

/** Takes nodes, and lists of them. */
async function mustBeReady(...given) {
  const nodes = given.flat();
  if (!(await allReady(nodes, 90000)))
    throw Error(`not ready:\n${nodes.map((n) => n.tail(3)).join("\n\n")}`);
}

/** Starts so many voters, and gives them once they are ready. */
async function cluster({ voters = 1, ...settings } = {}) {
  const numbers = list(voters, (i) => i);
  const nodes = numbers.map((i) => startNode(i, numbers, settings));
  await mustBeReady(nodes);
  return nodes;
}

const leader = (nodes) =>
  until(
    async () => {
      for (const n of nodes) if (n.up && (await n.status())?.role === "leader") return n;
    },
    30000,
    "a leader",
  );

/** Runs the command in the script's folder. It gives the exit code, the standard output, and all of the output. */
function cli(...args) {
  const options = {
    cwd: dir(),
    maxBuffer: 1 << 28,
    env: { ...process.env, ABREAST_JAVA_OPTS: "-Xmx1g" },
  };
  return new Promise((resolve) => {
    const child = cp.execFile(LAUNCHER, args, options, (error, out, err) =>
      resolve({ rc: error ? (error.code ?? error.signal) : 0, out, text: (out + err).trim() }),
    );
    cleanups.unshift(() => child.kill("SIGKILL"));
  });
}

async function mustRun(...args) {
  const result = await cli(...args);
  if (result.rc) throw Error(result.text);
  return result;
}

/** Runs a command against a node, and logs what it says. */
async function runAgainst(n, command, ...args) {
  const result = await cli(command, "--url", n.url, ...args);
  log(`abreast ${command} ${args.join(" ")} exited with ${result.rc}:\n${result.text}`);
  return result;
}

/** Runs `abreast voters add` or `remove` until it succeeds. */
const changeVoters = (verb, n, via) =>
  until(
    async () =>
      (await n.status()) && !(await cli("voters", verb, n.addressOf(n.i), "--url", via.url)).rc,
    120000,
    `voters ${verb}`,
  );
const addVoter = (n, via) => changeVoters("add", n, via);
const removeVoter = (n, via) => changeVoters("remove", n, via);

module.exports = {
  release,
  jvm,
  withJavaOptions,
  unstartedNode,
  http,
  startNode,
  ready,
  allReady,
  mustBeReady,
  cluster,
  leader,
  cli,
  mustRun,
  runAgainst,
  addVoter,
  removeVoter,
};
