// A write that finds one vertex by its elementId scans the label, and gets too_expensive. Right: it applies. CONTROL=1 finds it by id.
const { CONTROL, cluster, connect, log, run, settle } = require("../lib");

run(async () => {
  await cluster();
  const c = await connect();
  await c.load(150000, (i) => ({ put: ["Patient", i] }));
  const where = CONTROL ? "p.id = 17" : "elementId(p) = 'Patient:17'";
  const answer = await settle(() =>
    c.commit([{ cypher: `MATCH (p:Patient) WHERE ${where} SET p.seen = true` }]),
  );
  log(answer);
  return !answer.code;
});
