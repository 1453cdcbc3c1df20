// A regular expression is too costly for the last job's text, so a read fails. A statement with the same LIMIT stops early, and applies.
// Right: both fail, or neither does. CONTROL=1 gives that job a short text.
const { CONTROL, cluster, connect, log, run, settle } = require("../lib");

run(async () => {
  await cluster();
  const c = await connect();
  await c.load(3000, (i) => ({
    put: ["Job", i],
    set: { at: i, text: i < 2999 || CONTROL ? "ab" : "ab".repeat(1_500_000) },
  }));
  const match = "MATCH (j:Job) WHERE j.text =~ $pattern WITH j ORDER BY j.at LIMIT 1";
  const params = { pattern: "(a|b)*" };
  const rows = await c.read(`${match} RETURN j.id`, params);
  const answer = await settle(() => c.commit([{ cypher: `${match} SET j.taken = true`, params }]));
  log("the read:", rows, "the statement:", answer);
  return Array.isArray(rows) === !answer.code;
});
