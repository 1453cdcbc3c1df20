// Disks that are old, small or faulty.
const cp = require("node:child_process");
const fs = require("node:fs");
const { dir, cleanups } = require("./harness");

const copyOf = (n) => `${dir()}/snapshot-${n.i}`;

/** Puts a node's snapshot in the place of its folder. */
function restoreSnapshot(n) {
  fs.rmSync(n.data, { recursive: true });
  fs.renameSync(copyOf(n), n.data);
}

/** Copies a node's folder, with the node paused if it runs. Returns the function that puts the copy back. */
function snapshot(n) {
  n.signal("SIGSTOP");
  fs.cpSync(n.data, copyOf(n), { recursive: true });
  n.signal("SIGCONT");
  return () => restoreSnapshot(n);
}

/** The folders in which a node keeps its earlier histories. */
const keptIn = (n) => fs.readdirSync(n.data).filter((name) => /^(set-aside|before)-/.test(name));

/** Mounts a file system of this size, which needs root. */
function smallDisk(mib, name = "small", ...options) {
  const disk = `${dir()}/${name}`;
  fs.mkdirSync(disk);
  cp.execFileSync("mount", [
    "-t",
    "tmpfs",
    "-o",
    [`size=${mib}m`, ...options].join(),
    "tmpfs",
    disk,
  ]);
  cleanups.push(() => cp.execFileSync("umount", ["-l", disk]));
  return disk;
}

/** Leaves so many MiB of a disk free, and gives the function that frees the rest. */
function fillDisk(disk, freeMib) {
  const { bavail, bsize } = fs.statfsSync(disk);
  cp.execFileSync("fallocate", ["-l", `${bavail * bsize - (freeMib << 20)}`, `${disk}/filler`]);
  return () => fs.rmSync(`${disk}/filler`);
}

/** Compiles a library, and returns the variables that preload it. DIR is the script's folder. */
function shim(source) {
  const file = `${dir()}/shim.so`;
  const options = ["-w", "-shared", "-fPIC", `-DDIR="${dir()}"`, "-xc", "-", "-o", file];
  cp.execFileSync("gcc", options, { input: source });
  return { LD_PRELOAD: file };
}

module.exports = { snapshot, restoreSnapshot, keptIn, smallDisk, fillDisk, shim };
