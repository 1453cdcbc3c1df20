// Runs each case on fresh servers, one at a time, and prints a Markdown table.
import { type ChildProcess, execFileSync } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import net from "node:net";
import { parseArgs } from "node:util";
import type { Sightings } from "./consoles.ts";
import { type Figures, measure, quantile } from "./measure.ts";
import { Processes, source } from "./processes.ts";
import { ports } from "./system.ts";
import { systems } from "./systems.ts";
import { Sizes } from "./workload.ts";

const USAGE = `usage: run [OPTION]... [SYSTEM:CONSOLES:RATE]...
SYSTEM is one of ${Object.keys(systems).join(", ")}.
  --runs N          runs of each case; the table gives the median and the range (default 1)
  --warmup N        seconds before the measurement (default 8)
  --seconds N       seconds measured (default 10)
  --server-cores N  the first N cores run the servers (default 12, or 3 in 4 if that is fewer)`;

const USUAL_CASES = [
  ...["zero", "postgres", "abreast"].flatMap((name) => [`${name}:100:1000`, `${name}:1000:100`]),
  "postgres:4000:5000",
  "abreast:4000:5000",
  "abreast:40000:5000",
];
const MOST_CONSOLE_PROCESSES = 12;
const CONSOLES_PER_PROCESS = 15_000;

/** Those that this process may use, so that `taskset` confines the whole comparison. */
const cores = (
  /^Cpus_allowed_list:\s(.+)/m.exec(readFileSync("/proc/self/status", "utf8"))?.[1] ?? ""
)
  .split(",")
  .flatMap((range) => {
    const [first, last = first] = range.split("-").map(Number);
    return Array.from({ length: last - first + 1 }, (_, i) => first + i);
  });
const { values: options, positionals } = parseArgs({
  allowPositionals: true,
  options: {
    runs: { type: "string", default: "1" },
    warmup: { type: "string", default: "8" },
    seconds: { type: "string", default: "10" },
    "server-cores": {
      type: "string",
      default: String(Math.min(12, Math.floor(0.75 * cores.length))),
    },
    help: { type: "boolean" },
  },
});
const serverCores = Number(options["server-cores"]);
const clientCores = cores.slice(serverCores);
const cases = (positionals.length > 0 ? positionals : USUAL_CASES).map((text) => {
  const [name, consoles, rate] = text.split(":");
  return { name, consoles: Number(consoles), rate: Number(rate) };
});
const amounts = [
  options.runs,
  options.seconds,
  serverCores,
  clientCores.length,
  ...cases.flatMap((c) => [c.consoles, c.rate]),
];
if (
  options.help ||
  !amounts.every((n) => Number(n) > 0) ||
  cases.some(({ name }) => !Object.hasOwn(systems, name))
) {
  console.error(USAGE);
  process.exit(options.help ? 0 : 2);
}

/** So that nothing is ever sent to someone else's server. */
async function requireFreePorts(): Promise<void> {
  for (let port = ports.first; port <= ports.last; port++) {
    const server = net.createServer().listen(port, "127.0.0.1");
    await once(server, "listening");
    await once(server.close(), "close");
  }
}

function hear<T>(child: ChildProcess): Promise<T> {
  return Promise.race([
    once(child, "message").then(([message]) => message as T),
    once(child, "exit").then(() => Promise.reject(new Error("a console process failed"))),
  ]);
}

async function run({ name, consoles, rate }: (typeof cases)[number]): Promise<Figures> {
  await requireFreePorts();
  const servers = new Processes(cores.slice(0, serverCores).join());
  const clients = new Processes(clientCores.join());
  const stop = () => clients.stop().then(() => servers.stop());
  const onSignal = () => stop().then(() => process.exit(1));
  process.once("SIGINT", onSignal).once("SIGTERM", onSignal);
  try {
    const sizes = new Sizes(consoles);
    const send = await systems[name].start(servers, sizes);
    const shares = Math.max(
      Math.min(MOST_CONSOLE_PROCESSES, clientCores.length),
      Math.ceil(consoles / CONSOLES_PER_PROCESS),
    );
    const children = Array.from({ length: shares }, (_, share) =>
      clients
        .start(["node", source("consoles.ts"), name, consoles, share, shares], {
          stdio: ["ignore", "inherit", "inherit", "ipc"],
        })
        .setMaxListeners(0),
    );
    await Promise.all(children.map(hear));
    const collect = () =>
      Promise.all(
        children.map((child) => {
          child.send("collect");
          return hear<Sightings>(child);
        }),
      );
    const rig = { sizes, send, collect, serverCpuSeconds: () => servers.cpuSeconds() };
    return await measure(rig, {
      rate,
      warmupSeconds: Number(options.warmup),
      seconds: Number(options.seconds),
    });
  } finally {
    process.off("SIGINT", onSignal).off("SIGTERM", onSignal);
    await stop();
  }
}

function cell(values: number[], decimals: number): string {
  const [low, median, high] = [0, 0.5, 1].map((share) =>
    quantile(values, share).toFixed(decimals).replace("Infinity", "never"),
  );
  return low === high ? median : `${median} (${low}-${high})`;
}

execFileSync("taskset", ["-a", "-p", "-c", clientCores.join(), String(process.pid)]);
const DECIMALS: Figures = { done: 0, p50: 1, p99: 1, hot: 0, cores: 1, torn: 0, failed: 0 };
const columns = Object.keys(DECIMALS) as (keyof Figures)[];
const header = ["system", "consoles", "commits/s", ...columns];
console.log(`| ${header.join(" | ")} |\n|${" --- |".repeat(header.length)}`);
for (const each of cases) {
  const runs: Figures[] = [];
  while (runs.length < Number(options.runs)) {
    runs.push(await run(each));
  }
  const cells = columns.map((column) =>
    cell(
      runs.map((figures) => figures[column]),
      DECIMALS[column],
    ),
  );
  console.log(`| ${[each.name, each.consoles, each.rate, ...cells].join(" | ")} |`);
}
process.exit(0);
