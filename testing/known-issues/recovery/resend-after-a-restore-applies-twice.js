// A cluster that is restored from a backup knows no writers. So a raw resend that names no cluster applies again.
// Right: it applies once. CONTROL=1 names the cluster.
const {
  CONTROL,
  cluster,
  commit,
  log,
  mustBeReady,
  mustCommit,
  mustRun,
  optionsFor,
  read,
  run,
  settle,
  startNode,
} = require("../lib");

run(async () => {
  const [old] = await cluster();
  const add = [{ put: ["Counter", 1], add: { n: 1 } }];
  const key = { writer: "w", seq: 1, ...(CONTROL && { cluster: (await old.status()).cluster }) };
  await mustCommit(old, add, key);
  await mustRun("backup", "backup", ...optionsFor(old));
  await mustRun("restore", "backup", "--data", "1");
  const restored = startNode(1, [1]);
  await mustBeReady(restored);
  log(await settle(() => commit(restored, add, key)));
  return (await read(restored, "MATCH (c:Counter) RETURN c.n")).rows[0][0] === 1;
});
