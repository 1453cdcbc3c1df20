// A file has very many rows with an empty :KEY for one edge, each with another value. The first import merges them.
// The same command is then refused, since it has no room to remember that the stored value is the file's own.
// Good: it loads again. CONTROL=1 gives the import more heap.
// Its scene depends on timing.
const cp = require("node:child_process");
const { CONTROL, LAUNCHER, connect, log, loneVoter, run, writeFile } = require("../lib");

run(async () => {
  const node = await loneVoter("512m");
  await (await connect()).load(2, (i) => [{ put: ["A", i] }]);
  const lines = [":START_ID(A),:END_ID(A),:KEY,n"];
  for (let i = 0; i < 200000; i++) lines.push(`0,1,,${i}`);
  const file = writeFile("edges.csv", lines.join("\n"));
  const load = () =>
    cp.spawnSync(LAUNCHER, ["import", "--url", node.url, "--timeout=120", "--edges", `E=${file}`], {
      env: { ...process.env, ABREAST_JAVA_OPTS: CONTROL ? "-Xmx512m" : "-Xmx48m" },
      encoding: "utf8",
    });
  const first = load();
  if (first.status !== 0) throw Error(`the first import failed: ${first.stderr}`);
  const { status, stderr } = load();
  log(status, stderr.slice(-400));
  if (status !== 0 && !/would overwrite/.test(stderr)) throw Error("it failed in another way");
  return status === 0;
});
