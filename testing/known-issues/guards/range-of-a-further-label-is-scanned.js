// A statement takes the 100 oldest of 300,000 vertices by a label that is not their first. No index serves that order, so it reads them all.
// Good: it commits, since the manual says that it costs the same on a label of any size. CONTROL=1 names their first label.
const { CONTROL, commit, list, log, loneVoter, mustCommit, run, settle } = require("../lib");

run(async () => {
  const voter = await loneVoter("1g");
  for (let from = 0; from < 300_000; from += 20_000) {
    const scan = (i) => ({ put: ["Event", from + i], add_labels: ["Scan"], set: { at: i } });
    await mustCommit(voter, list(20_000, scan));
  }
  const cypher = `MATCH (s:${CONTROL ? "Event" : "Scan"}) WITH s ORDER BY s.at LIMIT 100 DETACH DELETE s`;
  const answer = await settle(() => commit(voter, [{ cypher }]));
  log("the statement got", answer);
  if (answer.code && answer.code !== "too_expensive") throw Error(answer.message);
  return !answer.code;
});
