// Usage: node runner.js fails|holds [SCRIPT or FOLDER]...
// Runs scripts of the current folder side by side, by default all that are fit for CI, and expects that outcome of each.
const { spawn } = require("node:child_process");
const { once } = require("node:events");
const fs = require("node:fs");
const os = require("node:os");
const path = require("node:path");
const { PORT, setting, list } = require("./lib/harness");

const PORTS_FOR_EACH = 50;
const LONGEST_MS = 600_000;
const OUTCOMES = {
  fails: "showed a bug",
  holds: "showed no bug",
  broke: "could not be set up",
  hung: "did not end",
  unloadable: "did not load",
};
const LABELS = {
  repeated: "To be repeated alone",
  missed: "Missed by timing",
  unexpected: "UNEXPECTED",
};
const [expected, ...named] = process.argv.slice(2);
const jobs = setting("JOBS", Math.min(Math.ceil(os.availableParallelism() * 0.75), 10));
const logs = fs.mkdtempSync(path.join(os.tmpdir(), `abreast-${path.basename(process.cwd())}-`));

const isMarked = (script, mark) => fs.readFileSync(script, "utf8").includes(`\n// ${mark}`);
const isFolder = (name) => fs.statSync(name).isDirectory();
const scriptsOf = (name) =>
  isFolder(name) ? fs.readdirSync(name).map((file) => path.join(name, file)) : [name];

const fitForCi = () =>
  fs
    .readdirSync(".")
    .filter((name) => isFolder(name) && !["lib", "node_modules"].includes(name))
    .flatMap(scriptsOf)
    .filter((script) => !isMarked(script, "Not in CI:"));

const hasFragileScene = (script) =>
  isMarked(script, "Its scene depends on timing.") || isMarked(script, "Depends on timing.");

/** Runs one script, and gives its outcome and what it printed. */
async function play(script, port, log) {
  const out = fs.openSync(log, "w");
  const child = spawn(process.execPath, [script], {
    env: { ...process.env, PORT: `${port}` },
    stdio: ["ignore", out, out],
    timeout: LONGEST_MS,
  });
  const [code] = await once(child, "exit");
  fs.closeSync(out);
  const output = fs.readFileSync(log, "utf8");
  if (child.killed) return { outcome: "hung", output };
  // Node itself exits with 1 if it can't load a script.
  if (code === 1 && !/^The bug showed\.$/m.test(output)) return { outcome: "unloadable", output };
  return { outcome: ["holds", "fails"][code] ?? "broke", output };
}

/** Plays a script, prints its outcome, and gives "expected" or a key of `LABELS`. */
async function judge(script, port, isRepeat) {
  const name = `${script.replaceAll("/", "-")}${isRepeat ? ".repeat" : ""}.log`;
  const began = Date.now();
  const { outcome, output } = await play(script, port, path.join(logs, name));
  const line = `${script} ${OUTCOMES[outcome]} (${Math.round((Date.now() - began) / 1000)} s)`;
  if (outcome === expected) {
    console.log(line);
    return "expected";
  }
  let verdict = "unexpected";
  if (outcome === "broke" && !isRepeat && hasFragileScene(script)) verdict = "repeated";
  if (outcome === "holds" && isMarked(script, "Depends on timing.")) verdict = "missed";
  console.log(`${LABELS[verdict]}: ${line}\n${output}`);
  return verdict;
}

async function main() {
  const waiting = named.length > 0 ? named.flatMap(scriptsOf) : fitForCi();
  const scripts = { expected: [], repeated: [], missed: [], unexpected: [] };
  const work = async (slot) => {
    for (let script = waiting.shift(); script; script = waiting.shift()) {
      scripts[await judge(script, PORT + PORTS_FOR_EACH * slot, false)].push(script);
    }
  };
  await Promise.all(list(jobs, work));
  for (const script of scripts.repeated) scripts[await judge(script, PORT, true)].push(script);
  const summary = Object.entries(scripts).map(([verdict, { length }]) => `${length} ${verdict}`);
  console.log(`Outcomes: ${summary.join(", ")}. The logs are in ${logs}`);
  if (scripts.expected.length === 0) console.log("No script had its expected outcome.");
  process.exitCode = scripts.unexpected.length === 0 && scripts.expected.length > 0 ? 0 : 1;
}

main();
