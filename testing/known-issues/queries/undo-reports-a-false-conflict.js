// A commit creates two parallel edges, one of them with a NaN. Nothing follows it, and it is undone.
// Good: the undo reports no conflict. CONTROL=1 stores 1.0.
const { CONTROL, log, loneVoter, mustCommit, mustRun, cli, run } = require("../lib");

run(async () => {
  const voter = await loneVoter("512m");
  const archive = () => mustRun("archive", "past", "--once", "--url", voter.url);
  const before = await mustCommit(voter, [{ put: ["Probe", 1] }]);
  await archive();
  const cypher = `CREATE (a:A {id: 1})-[:R {x: ${CONTROL ? "1.0" : "0.0 / 0.0"}}]->(b:A {id: 2}), (a)-[:R]->(b)`;
  const bad = await mustCommit(voter, [{ cypher }]);
  await archive();
  const { rc, text } = await cli(
    "undo",
    "past",
    "--after",
    `${before.revision}`,
    "--until",
    `${bad.revision}`,
    "--url",
    voter.url,
  );
  log(text);
  if (rc && !text.includes("it has changed since")) throw Error("another failure");
  return !rc;
});
