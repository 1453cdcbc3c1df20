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
const OUTCOMES = { fails: "showed a bug", holds: "showed no bug", broke: "could not be set up" };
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

function isExcused(script, outcome) {
  if (!setting("EXCUSE_TIMING")) return false;
  if (isMarked(script, "Depends on timing.")) return true;
  return outcome === "broke" && isMarked(script, "Its scene depends on timing.");
}

/** Runs one script, prints its outcome, and gives "expected", "excused" or "unexpected". */
async function judge(script, port) {
  const log = path.join(logs, `${script.replaceAll("/", "-")}.log`);
  const out = fs.openSync(log, "w");
  const began = Date.now();
  const child = spawn(process.execPath, [script], {
    env: { ...process.env, PORT: `${port}` },
    stdio: ["ignore", out, out],
    timeout: LONGEST_MS,
  });
  const [code] = await once(child, "exit");
  fs.closeSync(out);
  const output = fs.readFileSync(log, "utf8");
  // Exit status 1 with no verdict means that the script did not load, which is no matter of timing.
  if (code === 1 && !/^The bug showed\.$/m.test(output)) {
    console.log(`UNEXPECTED: ${script} did not load\n${output}`);
    return "unexpected";
  }
  const outcome = ["holds", "fails"][code] ?? "broke";
  const line = `${script} ${OUTCOMES[outcome]} (${Math.round((Date.now() - began) / 1000)} s)`;
  if (outcome === expected) {
    console.log(line);
    return "expected";
  }
  const excused = isExcused(script, outcome);
  console.log(`${excused ? "Excused by timing" : "UNEXPECTED"}: ${line}\n${output}`);
  return excused ? "excused" : "unexpected";
}

async function main() {
  const waiting = named.length > 0 ? named.flatMap(scriptsOf) : fitForCi();
  const counts = { expected: 0, excused: 0, unexpected: 0 };
  const work = async (slot) => {
    while (waiting.length > 0) counts[await judge(waiting.shift(), PORT + PORTS_FOR_EACH * slot)]++;
  };
  await Promise.all(list(jobs, work));
  const summary = Object.entries(counts).map(([kind, count]) => `${count} ${kind}`);
  console.log(`Outcomes: ${summary.join(", ")}. The logs are in ${logs}`);
  if (counts.expected === 0) console.log("No script had its expected outcome, so the run fails.");
  process.exitCode = counts.unexpected === 0 && counts.expected > 0 ? 0 : 1;
}

main();
