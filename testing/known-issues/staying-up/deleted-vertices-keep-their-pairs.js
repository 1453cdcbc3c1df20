// Asset has 100 constraints. Each day's vertex has a first label of its own, becomes an Asset, and is deleted again.
// On day 101 the commit gets too_large for its pairs of a constraint and a first label, in a graph with no vertex.
// Good: all commits apply. CONTROL=1 uses one first label.
// Depends on timing.
const { CONTROL, connect, log, loneVoter, run } = require("../lib");

run(async () => {
  await loneVoter("512m");
  const c = await connect();
  for (let k = 0; k < 100; k++)
    await c.must([{ cypher: `CREATE CONSTRAINT FOR (x:Asset) REQUIRE x.p${k} IS :: STRING` }]);
  for (let day = 1; day <= 120; day++) {
    const vertex = [`Day${CONTROL ? 0 : day}`, 1];
    const answer = await c.commit([{ put: vertex, add_labels: ["Asset"] }]);
    if (answer.code === "too_large") {
      log(`day ${day}: ${answer.message}`);
      return false;
    }
    if (answer.code) throw Error(JSON.stringify(answer));
    await c.must([{ delete: vertex }]);
  }
  return true;
});
