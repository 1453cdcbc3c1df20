// A replica's disk has no hard links, and too little room to duplicate its files once it has a kept folder. It takes two copies of the graph.
// Needs root and gcc.
// Good: it keeps both of its earlier histories.
// Its scene depends on timing.
const { keptIn, log, run, shim, smallDisk, startNode } = require("../../known-issues/lib");
const { up, writeBulk } = require("../lib/steps");

const NO_LINKS =
  "#include <errno.h>\nint link(const char *a, const char *b) { errno = EPERM; return -1; }";

run(async () => {
  const noLinks = shim(NO_LINKS);
  const voter = startNode(0, [0]);
  await writeBulk(voter, 340, 170);
  const replica = startNode(1, [0], { data: `${smallDisk(640)}/data`, env: noLinks });
  await up(replica);
  for (let copies = 0; copies < 2; copies++) {
    await replica.stop("SIGTERM");
    await writeBulk(voter, 340, 170);
    await up(replica.start());
  }
  log("the replica keeps", keptIn(replica));
  return `${keptIn(replica)}` === "before-copy-1,before-copy-2";
});
