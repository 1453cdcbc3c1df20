// Under a policy with a key, a console's write that names its rows by id with OR scans its tenant, and gets too_expensive.
// Right: it applies. CONTROL=1 uses IN.
const { CONTROL, connect, define, log, run, securedCluster, settle, signIn } = require("../lib");

run(async () => {
  const [n] = await securedCluster();
  await (await connect(n.port, n.token)).load(60000, (i) => ({
    put: ["Patient", i],
    set: { hospital: "RVI" },
  }));
  const where = CONTROL ? "p.id IN [$a, $b]" : "p.id = $a OR p.id = $b";
  await define(n, {
    patients: { label: "Patient", visible: "this.hospital = $auth.hospital" },
    mark: { console: true, do: [{ cypher: `MATCH (p:Patient) WHERE ${where} SET p.seen = true` }] },
  });
  const ann = await signIn(n, "console", "ann", { hospital: "RVI" });
  const answer = await settle(() => ann.call("mark", { a: 3, b: 4 }));
  log(answer);
  return !answer.code;
});
