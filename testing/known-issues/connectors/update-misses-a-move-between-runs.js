// An update that gives each driver a bonus stops halfway. A driver then moves from a truck that is done to one that is not, and the rerun pays that driver again.
// Good: no driver gets it twice. CONTROL=1 moves nobody.
const { CONTROL, loneVoter, mustCommit, read, run, runAgainst } = require("../lib");

run(async () => {
  const node = await loneVoter("512m");
  const drives = (driver, truck) => [["Driver", driver], "DRIVES", ["Truck", truck]];
  for (const id of [1, 2]) {
    await mustCommit(node, [
      { put: ["Truck", id], set: { axles: 2 - id } },
      { put: ["Driver", id], set: { pay: 0 } },
      { link: drives(id, id) },
    ]);
  }
  const update = () =>
    runAgainst(
      node,
      "update",
      "MATCH (t:Truck)<-[:DRIVES]-(d:Driver) SET t.load = 40 / t.axles, d.pay = d.pay + 100",
    );
  if (!(await update()).text.includes("at the id 2")) throw Error("it did not stop halfway");
  await mustCommit(node, [{ put: ["Truck", 2], set: { axles: 2 } }]);
  if (!CONTROL) await mustCommit(node, [{ unlink: drives(1, 1) }, { link: drives(1, 2) }]);
  if ((await update()).rc) throw Error("the rerun failed");
  const { rows } = await read(node, "MATCH (d:Driver) RETURN max(d.pay)");
  return rows[0][0] === 100;
});
