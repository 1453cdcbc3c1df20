// Runs one script: its settings, its folder, waiting, logging, and cleaning up after it.
const fs = require("node:fs");
const os = require("node:os");
const path = require("node:path");

const ROOT = path.resolve(__dirname, "../../..");
const LAUNCHER = `${ROOT}/tools/cli/target/dist/bin/abreast`;

/** The environment's variable of this name, as a number if it is one. */
function setting(name, otherwise) {
  const text = process.env[name];
  if (text === undefined) return otherwise;
  return Number.isNaN(+text) ? text : +text;
}
const PORT = setting("PORT", 16400);
const CONTROL = !!setting("CONTROL");

const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
const now = () => performance.now();
const within = (seconds, promise) =>
  Promise.race([promise, sleep(seconds * 1000).then(() => "no answer")]);

/** The first truthy result of the test, or undefined once the time is up. */
async function poll(test, ms, gapMs) {
  for (const end = now() + ms; now() < end; await sleep(gapMs)) {
    const result = await test();
    if (result) return result;
  }
}

/** Polls ten times a second. If it is told what it waits for, it throws once the time is up. */
async function until(test, ms = 60000, what = undefined) {
  const result = await poll(test, ms, 100);
  if (!result && what) throw Error(`timed out waiting for ${what}`);
  return result;
}

const list = (length, make) => Array.from({ length }, (_, i) => make(i));
const log = (...parts) =>
  console.log(...parts.map((part) => (typeof part === "string" ? part : JSON.stringify(part))));

function percentile(numbers, share) {
  const place = Math.min(numbers.length - 1, Math.floor(numbers.length * share));
  return Math.round(numbers.toSorted((a, b) => a - b)[place]);
}

let folder;
/** The script's own folder, which is deleted at its end. */
function dir() {
  folder ??= fs.mkdtempSync(path.join(os.tmpdir(), "abreast-"));
  return folder;
}

/** Writes a text, or anything else as JSON, into that folder, and gives the path. */
function writeFile(name, content) {
  const file = `${dir()}/${name}`;
  fs.writeFileSync(file, typeof content === "string" ? content : JSON.stringify(content), {
    mode: 0o600,
  });
  return file;
}

const startedNodes = [];
const cleanups = [];

/** `main` returns whether the product behaved, and throws if the scene is broken. */
function run(main) {
  let ending = false;
  const end = async (code) => {
    if (ending) return;
    ending = true;
    // The script may still start a node while the others stop.
    while (startedNodes.some((n) => n.up)) await Promise.all(startedNodes.map((n) => n.stop()));
    try {
      for (const cleanUp of cleanups) cleanUp();
      if (folder) fs.rmSync(folder, { recursive: true, force: true });
    } catch (e) {
      console.error(e);
    }
    process.exit(code);
  };
  const fail = (e) => {
    if (!ending) console.error(e);
    end(2);
  };
  for (const signal of ["SIGHUP", "SIGINT", "SIGTERM"]) process.on(signal, () => end(2));
  process.on("uncaughtException", fail);
  // Node would exit with 0 if the scene awaited something that can no longer happen.
  process.on("beforeExit", () => {
    console.error("The scene never ended.");
    process.exitCode = 2;
    end(2);
  });
  main().then((behaved) => {
    // Node itself exits with 1 if a script can't be loaded, so the runner also looks for this line.
    if (!behaved && !ending) log("The bug showed.");
    end(behaved ? 0 : 1);
  }, fail);
}

module.exports = {
  ROOT,
  LAUNCHER,
  PORT,
  CONTROL,
  setting,
  sleep,
  now,
  within,
  poll,
  until,
  list,
  log,
  percentile,
  dir,
  writeFile,
  startedNodes,
  cleanups,
  run,
};
