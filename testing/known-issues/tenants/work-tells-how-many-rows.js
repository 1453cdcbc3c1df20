// A policy that no index serves is tested on every row of its label, and that work has a limit. So a console of bolt learns that acme's loads
// have grown, and roughly to how many, from the number of rounds at which its write becomes too_expensive.
// Good: the answers don't depend on acme's rows. CONTROL=1 adds none.
const { CONTROL, define, log, run, securedCluster, settle, signIn } = require("../lib");

run(async () => {
  const [node] = await securedCluster();
  const cypher = `UNWIND range(1, $rounds) AS round MATCH (l:Load) WHERE $auth.carrier IN l.carriers SET l.round = round`;
  await define(node, {
    loads: { label: "Load", visible: "$auth.carrier IN this.carriers" },
    mark: { console: true, do: [{ cypher }] },
  });
  const backEnd = await signIn(node, "write");
  const add = (carrier, count) =>
    backEnd.must(
      Array.from({ length: count }, (_, i) => ({
        put: ["Load", `${carrier}-${i}`],
        set: { carriers: [carrier] },
      })),
    );
  const bolt = await signIn(node, "console", "ann", { carrier: "bolt" });
  async function answers() {
    const all = [];
    for (const rounds of [1, 200]) {
      const r = await settle(() => bolt.call("mark", { rounds }));
      all.push(r.code ?? r.op);
    }
    return all;
  }
  await add("bolt", 10);
  const before = await answers();
  if (before.some((answer) => answer !== "committed")) throw Error(`${before}`);
  await add("acme", CONTROL ? 0 : 30000);
  const after = await answers();
  log({ before, after });
  return !after.includes("too_expensive");
});
