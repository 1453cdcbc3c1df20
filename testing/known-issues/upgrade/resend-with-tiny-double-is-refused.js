// During an upgrade from 0.8.0, a statement with the parameter 5e-324, JavaScript's Number.MIN_VALUE, applies through an old node, and is resent through a new one.
// A retry is known by a hash of the JSON that the receiving node writes. This release has Jackson's fast writer spell that number 5.0E-324, where 0.8.0 has 4.9E-324.
// So the resend gets `seq_reused`, which is final and tells the sender that its commit did not apply.
// Good: the resend gets the first outcome. CONTROL=1 sends 0.5.
// Its scene depends on timing.
const {
  commit,
  CONTROL,
  log,
  mustBeReady,
  mustCommit,
  release,
  run,
  settle,
  startNode,
} = require("../lib");

run(async () => {
  const old = startNode(0, [0], { launcher: release("0.8.0") });
  const upgraded = startNode(1, [0]);
  await mustBeReady(old, upgraded);
  const changes = [
    {
      cypher: "CREATE (:Sensor {alertAbove: $least})",
      params: { least: CONTROL ? 0.5 : Number.MIN_VALUE },
    },
  ];
  const key = { writer: "w", seq: 1 };
  const first = await mustCommit(old, changes, key);
  const again = await settle(() => commit(upgraded, changes, key));
  log(
    `the commit applied at revision ${first.revision}, and its resend got ${again.code ?? `revision ${again.revision}`}`,
  );
  return again.op === "committed" && again.revision === first.revision;
});
