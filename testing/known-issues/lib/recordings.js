// What earlier releases have written, kept so that a script need not build those releases.
const cp = require("node:child_process");
const fs = require("node:fs");
const { dir, writeFile, startedNodes } = require("./harness");

/**
 * Unpacks a recording into the script's folder, and gives what `make` returned for it. Only if there is none does `make` run. Its nodes are then
 * killed, and these files and folders are recorded. A voter's folder holds its address, so voters must be those of a `network`.
 */
async function recorded(name, files, make) {
  const archive = `${__dirname}/recordings/${name}.tar.xz`;
  const tar = (mode, ...rest) => cp.execFileSync("tar", [mode, archive, "-C", dir(), ...rest]);
  if (fs.existsSync(archive)) tar("xJf", "--no-same-owner");
  else {
    writeFile("result.json", (await make()) ?? {});
    await Promise.all(startedNodes.map((n) => n.stop()));
    for (const n of startedNodes) n.launcher = undefined;
    tar("cJf", "--sparse", "--owner=0", "--group=0", "result.json", ...files.map(String));
  }
  return JSON.parse(fs.readFileSync(`${dir()}/result.json`, "utf8"));
}

module.exports = { recorded };
