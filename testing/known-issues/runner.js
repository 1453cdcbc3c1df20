// Runs the scripts that are named, or all that are fit for CI, and expects each to show its bug.
const { spawn } = require("node:child_process");
const { once } = require("node:events");
const fs = require("node:fs");
const os = require("node:os");
const path = require("node:path");

const ROOT = path.resolve(__dirname, "../..");
const PORTS_FOR_EACH = 100;
const LONGEST_MS = 900_000;
const firstPort = Number(process.env.PORT ?? 16400);
const jobs = Number(process.env.JOBS ?? Math.min(Math.ceil(os.availableParallelism() / 3), 16));
const logs = fs.mkdtempSync(path.join(os.tmpdir(), "abreast-known-issues-"));

const isMarked = (script, mark) => fs.readFileSync(script, "utf8").includes(`\n// ${mark}`);

function fitForCi() {
  return fs
    .readdirSync(".", { withFileTypes: true })
    .filter((entry) => entry.isDirectory() && !["lib", "node_modules"].includes(entry.name))
    .flatMap(({ name }) => fs.readdirSync(name).map((file) => `${name}/${file}`))
    .filter((script) => !isMarked(script, "Not in CI:"));
}

/** Runs one script, prints its outcome, and says whether that is as expected. */
async function judge(script, port) {
  const dependsOnTiming = isMarked(script, "Depends on timing.");
  const log = path.join(logs, `${script.replace("/", "-")}.log`);
  const out = fs.openSync(log, "w");
  const began = Date.now();
  const launcher = `${ROOT}/tools/cli/target/dist/bin/abreast`;
  const child = spawn(process.execPath, [script, launcher, `${port}`, `${ROOT}/clients/js`], {
    stdio: ["ignore", out, out],
    timeout: LONGEST_MS,
  });
  const [code] = await once(child, "exit");
  fs.closeSync(out);
  const output = fs.readFileSync(log, "utf8");
  const showed = code === 1 && /^The bug showed\.$/m.test(output);
  // Exit status 1 with no verdict means that the script did not load, which is no matter of timing.
  const isExpected = code === 1 ? showed : dependsOnTiming;
  const otherwise = code === 0 ? "did not show its bug" : "could not be set up";
  const outcome = showed ? "failed as expected" : otherwise;
  const seconds = Math.round((Date.now() - began) / 1000);
  console.log(`${isExpected ? "" : "UNEXPECTED: "}${script} ${outcome} (${seconds} s)`);
  if (!isExpected) console.log(output);
  return isExpected;
}

async function main() {
  const waiting = process.argv.length > 2 ? process.argv.slice(2) : fitForCi();
  const missing = waiting.filter((script) => !fs.existsSync(script));
  if (missing.length > 0) throw Error(`no such script: ${missing.join(", ")}`);
  const count = waiting.length;
  let unexpected = 0;
  const work = async (_, slot) => {
    while (waiting.length > 0) {
      if (!(await judge(waiting.shift(), firstPort + PORTS_FOR_EACH * slot))) unexpected++;
    }
  };
  await Promise.all(Array.from({ length: jobs }, work));
  console.log(`${count} known issues, ${unexpected} of them unexpected. The logs are in ${logs}`);
  process.exitCode = unexpected === 0 ? 0 : 1;
}

main();
