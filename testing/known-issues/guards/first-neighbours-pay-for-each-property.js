// A statement takes the first of a hub's 70,000 neighbours that pass a test of four flags.
// Good: it commits. CONTROL=1 compares each flag with true.
const { CONTROL, commit, connect, log, loneVoter, run, settle } = require("../lib");

const FLAGS = ["open", "paid", "packed", "checked"];

run(async () => {
  const voter = await loneVoter("1g");
  const c = await connect(voter.port);
  await c.must([{ put: ["Depot", 1] }]);
  await c.load(70_000, (id) => [
    {
      put: ["Load", id],
      set: { at: id, ...Object.fromEntries(FLAGS.map((flag) => [flag, true])) },
    },
    { link: [["Load", id], "AT", ["Depot", 1]] },
  ]);
  const test = FLAGS.map((flag) => `l.${flag}${CONTROL ? " = true" : ""}`).join(" AND ");
  const cypher = `MATCH (:Depot {id: 1})<-[:AT]-(l:Load) WHERE ${test} WITH l ORDER BY l.at LIMIT 1 SET l.taken = true`;
  const answer = await settle(() => commit(voter, [{ cypher }]));
  log("the statement got", answer);
  if (answer.code && answer.code !== "too_expensive") throw Error(answer.message);
  return !answer.code;
});
