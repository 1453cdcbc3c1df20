// The backup's name is a symbolic link to a file on another volume. `abreast backup` says that it holds the new revision and exits 0,
// but it has replaced the link by a local file: the volume keeps the old backup for good. `export` does the same.
// Good: the volume has the new backup, or the command refuses. CONTROL=1 names the volume's file itself.
const { E, log, ready, connect, run, fs } = require("../lib/harness");
const { dir, node, cli } = require("../lib/operator");
run(async () => {
  const a = node(0, [0]);
  if (!(await ready(a))) throw Error(a.tail());
  const c = await connect(a.port);
  const target = `${dir()}/volume/nightly.abreast`;
  const link = `${dir()}/nightly.abreast`;
  fs.mkdirSync(`${dir()}/volume`);
  fs.symlinkSync(target, link);
  await c.must([{ put: ["Load", 1] }]);
  if ((await cli("backup", target, "--url", a.url)).rc) throw Error("no first backup");
  await c.must([{ put: ["Load", 2] }]);
  const r = await cli("backup", E("CONTROL", 0) ? target : link, "--url", a.url);
  const held = /at revision (\d+)/.exec((await cli("export", "--backup", target)).text)[1];
  log(
    `exit ${r.rc}: ${r.text}\nthe volume holds revision ${held}; the link is still a link: ${fs.lstatSync(link).isSymbolicLink()}`,
  );
  return r.rc !== 0 || held === "2";
});
