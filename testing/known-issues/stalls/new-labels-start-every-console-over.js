// Commits give a vertex further labels that no query and no policy names. Each has the node send every console's group whole.
// Right: the group gets no further snapshot. CONTROL=1 always gives the same label.
const { CONTROL, define, log, mustCommit, run, securedCluster, signIn, until } = require("../lib");

run(async () => {
  const [n] = await securedCluster();
  const tag = (id, label) =>
    mustCommit(n, [
      { put: ["Note", id], add_labels: [label] },
      { put: ["Desk", 1], set: { carrier: 1, id_of_note: id } },
    ]);
  await tag(0, "Tag");
  await define(n, {
    desks: { label: "Desk", visible: "this.carrier = $auth.carrier" },
    desk: { query: "MATCH (d:Desk {id: 1}) RETURN d.id_of_note" },
  });
  const c = await signIn(n, "console", "ann", { carrier: 1 });
  const group = await c.watchNamed("desk").ready;
  let snapshots = 0;
  c.ws.on("message", (bytes) => {
    if (JSON.parse(bytes).op === "snapshot") snapshots++;
  });
  for (let id = 1; id <= 5; id++) {
    await tag(id, CONTROL ? "Tag" : `Tag${id}`);
    await until(() => group.rows.m[0][0] === id, 30000, "the push");
  }
  log(`${snapshots} further snapshots`);
  return snapshots === 0;
});
