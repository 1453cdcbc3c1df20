// A constraint compares each of a depot's 100,000 loads with a list of 5,000 codes, which is decoded again for each. One commit changes the list.
// Right: other clients go on, or it is refused at once. CONTROL=1 gives the depot six codes.
// Depends on timing.
const {
  CONTROL,
  cluster,
  connect,
  jvm,
  leavesOthersServed,
  list,
  mustCommit,
  run,
} = require("../lib");

run(async () => {
  const [n] = await cluster({ java: jvm("512m") });
  const c = await connect();
  const serve = (count) =>
    c.commit([{ put: ["Depot", 1], set: { zips: list(count, (i) => `${10000 + i}`) } }]);
  await serve(5);
  const cypher = "CREATE CONSTRAINT served FOR (l:Load)-[:AT]->(d:Depot) REQUIRE l.zip IN d.zips";
  await mustCommit(n, [{ cypher }]);
  await c.load(100000, (i) => [
    { put: ["Load", i], set: { zip: `${10000 + (i % 5)}` } },
    { link: [["Load", i], "AT", ["Depot", 1]] },
  ]);
  return leavesOthersServed(n, 3000, () => serve(CONTROL ? 6 : 5000));
});
