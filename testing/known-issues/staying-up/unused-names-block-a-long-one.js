// A graph had 250,000 property names, and all were deleted. Its voter then starts with a smaller heap, so the unused names pass their room.
// The graph is empty, yet a new name of 250 bytes gets `graph_full`.
// Good: it is stored. CONTROL=1 sends a name of 64 bytes.
// Its scene depends on timing.
const {
  codeOf,
  commit,
  CONTROL,
  jvm,
  list,
  log,
  loneVoter,
  mustBeReady,
  mustCommit,
  run,
  settle,
} = require("../lib");

const SCANS = 25;

run(async () => {
  const node = await loneVoter("1g");
  for (let scan = 0; scan < SCANS; scan++) {
    const set = Object.fromEntries(list(10000, (i) => [`parcel-${scan}-${i}`, true]));
    await mustCommit(node, [{ put: ["Scan", scan], set }]);
  }
  await mustCommit(
    node,
    list(SCANS, (scan) => ({ delete: ["Scan", scan] })),
  );
  await node.stop("SIGTERM");
  node.java = jvm("192m");
  await mustBeReady(node.start());

  const name = "x".repeat(CONTROL ? 64 : 250);
  const answer = await settle(() => commit(node, [{ put: ["Scan", 0], set: { [name]: true } }]));
  log("the new name got", codeOf(answer), answer.message ?? "");
  if (answer.code && answer.code !== "graph_full") throw Error("it failed for another reason");
  return !answer.code;
});
