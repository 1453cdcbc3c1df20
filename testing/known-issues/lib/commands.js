// Commands that run until they are stopped, and what several scripts do with commands.
const cp = require("node:child_process");
const fs = require("node:fs");
const { LAUNCHER, dir, log, until, startedNodes } = require("./harness");
const { cli } = require("./nodes");

/** The options that send a command to a node, with the token among its settings. */
const optionsFor = (n) => ["--url", n.url, ...(n.token ? ["--token", n.token] : [])];

/** Runs a command against a node, logs the end of what it says, and gives that with its exit code. */
async function abreast(n, command, ...args) {
  const result = await cli(command, ...optionsFor(n), ...args);
  log(`abreast ${command} exited with ${result.rc}:\n${result.text.slice(-1200)}`);
  return result;
}

/** Starts a command. `said` gives its output so far. */
function startCommand(args, env = {}) {
  let text = "";
  const child = cp.spawn(LAUNCHER, args, {
    cwd: dir(),
    env: { ...process.env, ABREAST_JAVA_OPTS: "-Xmx1g", ...env },
  });
  for (const stream of [child.stdout, child.stderr])
    stream.on("data", (bytes) => {
      text += bytes;
    });
  const command = { up: true, said: () => text, signal: (name) => child.kill(name) };
  command.gone = new Promise((resolve) =>
    child.on("close", (code, signal) =>
      resolve(Object.assign(command, { up: false, exit: code ?? signal })),
    ),
  );
  command.stop = (signal = "SIGKILL") => {
    child.kill(signal);
    return command.gone;
  };
  startedNodes.push(command);
  return command;
}

/** Starts an archive in the folder `past`, and gives it once it is up to date. */
async function startArchive(...options) {
  const archive = startCommand(["archive", "past", ...options]);
  await until(() => archive.said().includes("up to date"), 90000, "the archive");
  return archive;
}

/** The variables that move a process's clock, such as by "+2d". */
const shiftedClock = (offset) => ({
  // The loader fills in `$LIB`. The `faketime` command is avoided, since a killed process can leave it a stale lock.
  LD_PRELOAD: "/usr/$LIB/faketime/libfaketimeMT.so.1",
  FAKETIME: offset,
  FAKETIME_DONT_FAKE_MONOTONIC: "1",
  FAKETIME_FORCE_MONOTONIC_FIX: "0",
});

/** The files under a folder that hold a text. */
const filesHolding = (folder, text) =>
  fs.readdirSync(folder, { recursive: true }).filter((file) => {
    try {
      return fs.readFileSync(`${folder}/${file}`).includes(text);
    } catch {
      // It is a folder, or its node has just deleted it.
      return false;
    }
  });

module.exports = { optionsFor, abreast, startCommand, startArchive, shiftedClock, filesHolding };
