// One voter of three has a small disk, which something else fills. The others have room, so commits go on, and that voter exits.
// Good: it keeps running. With CONTROL=1 the disk is not filled.
// Its scene depends on timing.
const cp = require("node:child_process");
const {
  CONTROL,
  fate,
  jvm,
  log,
  mustBeReady,
  mustCommit,
  run,
  smallDisk,
  startNode,
  until,
} = require("../lib");

run(async () => {
  const disk = smallDisk(400);
  const nodes = [0, 1, 2].map((i) =>
    startNode(i, [0, 1, 2], { java: jvm("512m", 2), ...(i === 2 && { data: `${disk}/data` }) }),
  );
  await mustBeReady(nodes);
  const [roomy, , full] = nodes;
  if (!CONTROL) cp.spawnSync("dd", ["if=/dev/zero", `of=${disk}/filler`, "bs=1M"]);
  for (let seq = 1; seq <= 150 && full.up; seq++) {
    const change = { put: ["Note", 1], set: { text: `${seq}`.padEnd(1e6, "x") } };
    await until(
      () => mustCommit(roomy, [change], { writer: "notes", seq }).catch(() => false),
      60000,
      "a commit",
    );
  }
  log("the voter", fate(full));
  return full.up;
});
