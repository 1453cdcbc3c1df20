// `abreast update` refuses two statements whose rows can come in any order. One sets the same flag on both ends of an edge. The other has two
// MERGEs whose ON CREATE joins a text to the key.
// Good: both run. CONTROL=1 flags one end, and only copies the key.
const { CONTROL, list, loneVoter, mustCommit, run, runAgainst } = require("../lib");

const prefix = CONTROL ? "" : "'City of ' + ";
const STATEMENTS = [
  `MATCH (a:Trip)-[:NEXT]->(b:Trip) SET a.linked = true${CONTROL ? "" : " SET b.linked = true"}`,
  `MATCH (t:Trip) MERGE (a:City {id: t.origin}) ON CREATE SET a.name = ${prefix}t.origin
    MERGE (b:City {id: t.goal}) ON CREATE SET b.name = ${prefix}t.goal`,
];

run(async () => {
  const node = await loneVoter("512m");
  await mustCommit(node, [
    ...list(10, (i) => ({ put: ["Trip", i], set: { origin: `c${i}`, goal: `c${i + 1}` } })),
    ...list(9, (i) => ({ link: [["Trip", i], "NEXT", ["Trip", i + 1]] })),
  ]);
  let refused = 0;
  for (const statement of STATEMENTS) {
    const { rc, text } = await runAgainst(node, "update", statement);
    if (rc && !text.includes("can't run in batches")) throw Error("it failed for another reason");
    if (rc) refused++;
  }
  return refused === 0;
});
