// One command has a file with an empty :KEY and then a file with no key column, and both have a row for the same ends. The first run merges them.
// The same command is then refused, since the first file's value differs from the one that the second file set.
// Good: it loads again. CONTROL=1 gives the files in the other order. RELEASE=0.9.1 runs that import.
const cp = require("node:child_process");
const { CONTROL, LAUNCHER, connect, log, loneVoter, release, run, writeFile } = require("../lib");

run(async () => {
  const node = await loneVoter("512m");
  const c = await connect();
  await c.load(3, (i) => [{ put: ["A", i] }]);
  const files = [
    writeFile("keyed.csv", ":START_ID(A),:END_ID(A),:KEY,v\n1,2,,1\n"),
    writeFile("plain.csv", ":START_ID(A),:END_ID(A),v\n1,2,2\n"),
  ];
  if (CONTROL) files.reverse();
  const launcher = process.env.RELEASE ? release(process.env.RELEASE) : LAUNCHER;
  let ok = true;
  for (let i = 0; i < 2; i++) {
    const { status, stderr, stdout } = cp.spawnSync(launcher, [
      "import",
      "--url",
      node.url,
      ...files.flatMap((f) => ["--edges", `E=${f}`]),
    ]);
    log(
      status,
      `${stdout}${stderr}`.slice(-600),
      await c.read("MATCH ()-[e:E]->() RETURN elementId(e), e.v"),
    );
    ok &&= status === 0;
  }
  return ok;
});
