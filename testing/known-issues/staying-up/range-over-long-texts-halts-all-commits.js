// A label has 20 books with texts of 4 MB. One statement of 5 KB looks for 400 titles with STARTS WITH.
// The leader decodes every text for every title, and charges no steps for that. All other commits wait behind it.
// Good: another client's commit applies within 15 s. CONTROL=1 uses ENDS WITH, which gets `too_expensive` at once.
// Depends on timing.
const {
  codeOf,
  commit,
  connect,
  CONTROL,
  fate,
  list,
  log,
  loneVoter,
  run,
  sleep,
  until,
  within,
} = require("../lib");

run(async () => {
  const n = await loneVoter("512m");
  const c = await connect();
  const text = "Это длинная страница. ".repeat(100000);
  await c.load(20, (i) => ({ put: ["Book", i], set: { text } }), 1);
  const statement = `UNWIND $titles AS title MATCH (b:Book) WHERE b.text ${CONTROL ? "ENDS" : "STARTS"} WITH title SET b.known = true`;
  c.commit([{ cypher: statement, params: { titles: list(400, (i) => `Title ${i}`) } }]);
  await sleep(500);
  const other = await within(
    15,
    until(async () => (await commit(n, [{ put: ["Truck", 1] }])).revision),
  );
  log(`another client's commit got ${codeOf(other)}, and the node ${fate(n)}`);
  return other !== "no answer";
});
