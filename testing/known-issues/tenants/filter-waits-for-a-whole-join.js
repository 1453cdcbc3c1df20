// One MATCH finds a load by its ref, and the tenant's other loads at its depot. The filter on ref waits for the permissions of both.
// Good: the read answers, and is not too_expensive. CONTROL=1 finds the first load in a MATCH of its own.
const {
  CONTROL,
  cluster,
  define,
  jvm,
  list,
  log,
  mustCommit,
  release,
  run,
  secured,
  setting,
  settle,
  signIn,
} = require("../lib");

const LOADS = 20000;

run(async () => {
  const old = setting("RELEASE");
  const [node] = await cluster({ ...secured(), java: jvm("2g"), launcher: old && release(old) });
  const query = `MATCH (l:Load {carrier: $auth.carrier, ref: $ref}) ${CONTROL ? "MATCH" : ","}
    (l)-[:AT]->(:Depot)<-[:AT]-(m:Load {carrier: $auth.carrier}) RETURN count(*)`;
  await define(node, { beside: { query } });
  const writer = await signIn(node, "write");
  await writer.load(LOADS, (id) => ({
    put: ["Load", id],
    set: { carrier: "bolt", ref: `R${id}` },
  }));
  await mustCommit(
    node,
    list(10, (id) => ({ put: ["Depot", id], set: {} })),
  );
  const cypher = `UNWIND range($first, $first + 999) AS i
    MATCH (l:Load {id: i}), (d:Depot {id: i % 10}) CREATE (l)-[:AT]->(d)`;
  for (let first = 0; first < LOADS; first += 1000)
    await mustCommit(node, [{ cypher, params: { first } }]);
  const ann = await signIn(node, "console", "ann", { carrier: "bolt" });
  const answer = await settle(() => ann.readNamed("beside", { ref: "R7" }));
  log(answer);
  return JSON.stringify(answer) === "[[1999]]";
});
