// A replica of this release joins a cluster of 0.9.3 on an empty folder, with no upgrade file. It leaves out the rows of a label that has no
// policy, which the voter gives. Right: both give the same, or the replica refuses. CONTROL=1 gives the label a policy.
const {
  CONTROL,
  cluster,
  define,
  log,
  mustCommit,
  ready,
  release,
  run,
  secured,
  signIn,
  startNode,
} = require("../lib");

run(async () => {
  const [voter] = await cluster({ ...secured(), launcher: release("0.9.3") });
  await define(voter, {
    depots: { label: "Depot", visible: true },
    parking: { type: "AT", visible: true },
    ...(CONTROL && { trucks: { label: "Truck", visible: true } }),
    yard: { query: "MATCH (:Depot {id: 1})<-[:AT]-(x) RETURN x.id" },
  });
  await mustCommit(voter, [{ cypher: "CREATE (:Depot {id: 1})<-[:AT]-(:Truck {id: 7})" }]);
  const replica = startNode(1, [0], secured());
  if (!(await ready(replica, 90000))) {
    if (replica.said().includes("upgrade")) return true;
    throw Error(replica.tail());
  }
  const [old, young] = await Promise.all(
    [voter, replica].map(async (n) => (await signIn(n, "console", "ann")).readNamed("yard")),
  );
  log("the voter gives", old, "and the replica", young);
  return !Array.isArray(young) || young.length === old.length;
});
