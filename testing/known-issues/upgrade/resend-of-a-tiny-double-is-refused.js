// A statement with the parameter 5e-324 applies on 0.8.0, and is sent again after the upgrade. It gets seq_reused, since the releases spell
// that number differently. Right: it gets its first outcome. CONTROL=1 sends 0.5.
// Not in CI: it builds release 0.8.0.
const {
  CONTROL,
  cluster,
  commit,
  log,
  mustBeReady,
  mustCommit,
  release,
  run,
  settle,
  upgrade,
} = require("../lib");

run(async () => {
  const [n] = await cluster({ launcher: release("0.8.0") });
  const changes = [{ cypher: "CREATE (:Count {x: $x})", params: { x: CONTROL ? 0.5 : 5e-324 } }];
  await mustCommit(n, changes, { writer: "w", seq: 1 });
  await mustBeReady(await upgrade(n));
  const again = await settle(() => commit(n, changes, { writer: "w", seq: 1 }));
  log(again);
  return again.code !== "seq_reused";
});
