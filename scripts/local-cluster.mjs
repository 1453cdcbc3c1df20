// Runs nodes and other programs for the scripts beside it.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, openSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

export const OWN_LAUNCHER = fileURLToPath(new URL("../abreast", import.meta.url));

/** @typedef {{ name: string, url: string, pid: number, data: string }} Node */

for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => process.exit(2));

/**
 * Starts a program that ends with this script, or earlier by `stop`.
 * @param {string[]} command
 * @param {NodeJS.ProcessEnv} defaults of its environment
 * @param {string} [log] a file that takes its output
 */
export function start([program = "", ...args], defaults = {}, log) {
  const env = { ...defaults, ...process.env };
  const file = log === undefined ? undefined : openSync(log, "a");
  const stdio = ["ignore", file ?? "ignore", file ?? "inherit"];
  const child = spawn(program, args, { stdio, env });
  const end = () => child.kill();
  process.on("exit", end);
  child.on("exit", () => process.off("exit", end));
  /** @param {NodeJS.Signals} [signal] */
  const stop = async (signal) => child.kill(signal) && (await once(child, "exit"));
  /** @param {() => unknown} condition */
  const until = async (condition) => {
    while (!condition()) {
      if (child.exitCode !== null) throw new Error(`${program} ${args[0]} has ended`);
      await sleep(2);
    }
  };
  return { child, stop, until };
}

/**
 * Resolves once all nodes are ready.
 * @param {string} launcher
 * @param {string} folder
 * @param {string[]} options
 * @param {NodeJS.ProcessEnv} [defaults]
 */
export async function startCluster(launcher, folder, options, defaults) {
  const { stop, until } = start([launcher, "cluster", "--dir", folder, ...options], defaults);
  const file = join(folder, "cluster.json");
  await until(() => existsSync(file));
  return { stop, nodes: /** @type {Node[]} */ (JSON.parse(readFileSync(file, "utf8")).nodes) };
}
