import { type ChildProcess, type SpawnOptions, spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import os from "node:os";
import path from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

const TICKS_PER_SECOND = 100;
const START_ATTEMPTS = 600;

interface Stat {
  pid: number;
  parent: number;
  cpuSeconds: number;
}

function stat(pid: string): Stat[] {
  try {
    const text = fs.readFileSync(`/proc/${pid}/stat`, "utf8");
    const fields = text
      .slice(text.lastIndexOf(") ") + 2)
      .split(" ")
      .map(Number);
    const ticks = fields[11] + fields[12] + fields[13] + fields[14];
    return [{ pid: Number(pid), parent: fields[1], cpuSeconds: ticks / TICKS_PER_SECOND }];
  } catch {
    return []; // It has just ended.
  }
}

const isRunning = (child: ChildProcess): boolean =>
  child.exitCode === null && child.signalCode === null;

/** A killed process keeps its ports until its last thread has gone. */
function holdsFiles(pid: number): boolean {
  try {
    const status = fs.readFileSync(`/proc/${pid}/status`, "utf8");
    return !/^State:\sZ/m.test(status) || !/^Threads:\s1$/m.test(status);
  } catch {
    return false;
  }
}

/** The running children and all their descendants. */
function family(children: ChildProcess[]): Stat[] {
  const all = fs.readdirSync("/proc").filter(Number).flatMap(stat);
  const found = all.filter(({ pid }) => children.some((c) => c.pid === pid && isRunning(c)));
  for (const { pid } of found) {
    found.push(...all.filter(({ parent }) => parent === pid));
  }
  return found;
}

/** The path of a file beside this one. */
export const source = (name: string): string => path.join(import.meta.dirname, name);

/** Processes pinned to some cores, with a scratch folder and a log. */
export class Processes {
  readonly folder = fs.mkdtempSync(path.join(os.tmpdir(), "peers-"));
  readonly #logFile = path.join(this.folder, "log");
  readonly #log = fs.openSync(this.#logFile, "a");
  readonly #cores: string;
  readonly #children: ChildProcess[] = [];
  readonly #signals = new Map<ChildProcess, NodeJS.Signals>();

  constructor(cores: string) {
    this.#cores = cores;
  }

  start(command: (string | number)[], options: SpawnOptions = {}): ChildProcess {
    const child = spawn("taskset", ["-c", this.#cores, ...command.map(String)], {
      stdio: ["ignore", this.#log, this.#log],
      cwd: this.folder,
      ...options,
    });
    this.#children.push(child);
    return child;
  }

  /** Repeats an attempt until a server that is starting lets it succeed. */
  async until<T>(attempt: () => Promise<T>): Promise<T> {
    for (let attempts = 1; ; attempts++) {
      try {
        return await attempt();
      } catch (cause) {
        if (attempts === START_ATTEMPTS || this.#children.some((child) => child.exitCode)) {
          const log = fs.readFileSync(this.#logFile, "utf8").slice(-2000);
          throw new Error(`a server did not start:\n${log}`, { cause });
        }
        await sleep(200);
      }
    }
  }

  cpuSeconds(): number {
    return family(this.#children).reduce((sum, { cpuSeconds }) => sum + cpuSeconds, 0);
  }

  /** Has a child that must clean up after itself ended by this signal, not killed. */
  endsOn(child: ChildProcess, signal: NodeJS.Signals): void {
    this.#signals.set(child, signal);
  }

  /** Ends the processes that it started, and theirs, and removes the folder. */
  async stop(): Promise<void> {
    const running = this.#children.filter(isRunning);
    const exits = running.map((child) => once(child, "exit"));
    const killed = family(running.filter((child) => !this.#signals.has(child)));
    for (const { pid } of killed) {
      try {
        process.kill(pid, "SIGKILL");
      } catch {
        // It ended with its parent.
      }
    }
    for (const [child, signal] of this.#signals) {
      child.kill(signal);
    }
    await Promise.all(exits);
    while (killed.some(({ pid }) => holdsFiles(pid))) {
      await sleep(50);
    }
    fs.rmSync(this.folder, { recursive: true, force: true, maxRetries: 10 });
  }
}
