// A constraint compares a hidden load's tons with its truck's capacity. The truck's owner sets that by halving, and learns the tons.
// Right: the answers are the same for two hidden values. CONTROL=1 leaves the constraint out.
const { CONTROL, define, log, mustCommit, run, securedCluster, settle, signIn } = require("../lib");

run(async () => {
  const [n] = await securedCluster();
  const cypher = (text) => mustCommit(n, [{ cypher: text }]);
  await cypher(`UNWIND [7341, 1289] AS tons
    CREATE (:Load {carrier: 'acme', tons: tons})-[:ON]->(:Truck {id: tons % 10, carrier: 'bolt', capacity: 16384})`);
  const own = "this.carrier = $auth.carrier";
  await define(n, {
    loads: { label: "Load", visible: own },
    trucks: { label: "Truck", visible: own },
    on: { type: "ON", visible: true },
    refit: {
      console: true,
      do: [{ cypher: "MATCH (t:Truck {id: $truck}) SET t.capacity = $capacity" }],
    },
  });
  if (!CONTROL)
    await cypher("CREATE CONSTRAINT fits FOR (l:Load)-[:ON]->(t) REQUIRE l.tons <= t.capacity");
  const ann = await signIn(n, "console", "ann", { carrier: "bolt" });
  async function leastCapacity(truck) {
    let [low, high] = [0, 16384];
    while (high - low > 1) {
      const capacity = (low + high) / 2;
      if ((await settle(() => ann.call("refit", { truck, capacity }))).code) low = capacity;
      else high = capacity;
    }
    return high;
  }
  const found = [await leastCapacity(1), await leastCapacity(9)];
  log("the console's searches end at", found);
  return found[0] === found[1];
});
