// A named write joins a team of 100,000 jobs, and then finds one of the caller's jobs by a property.
// Good: it commits. CONTROL=1 finds the job first.
const { CONTROL, codeOf, define, log, run, securedCluster, settle, signIn } = require("../lib");

run(async () => {
  const [node] = await securedCluster();
  const backEnd = await signIn(node, "write");
  const ann = ["User", "ann"];
  await backEnd.must([
    { put: ann },
    { put: ["Team", 1] },
    { put: ["Team", 2] },
    { link: [ann, "IN", ["Team", 1]] },
  ]);
  await backEnd.load(100_000, (id) => ({ put: ["Job", id], set: { team: 1, code: `J-${id}` } }));
  const join = { cypher: "MATCH (u:User {id: $auth.sub}), (t:Team {id: 2}) CREATE (u)-[:IN]->(t)" };
  const take = { cypher: "MATCH (j:Job {code: $code}) SET j.taken = true" };
  await define(node, {
    users: { label: "User", visible: "this.id = $auth.sub" },
    teams: { label: "Team", visible: "true" },
    members: { type: "IN", visible: "true" },
    jobs: {
      label: "Job",
      visible: "this.team IN [(:User {id: $auth.sub})-[:IN]->(t:Team) | t.id]",
    },
    both: { console: true, do: CONTROL ? [take, join] : [join, take] },
  });
  const user = await signIn(node, "console", "ann");
  const answer = await settle(() => user.call("both", { code: "J-7" }));
  log("the write got", answer);
  if (answer.code && answer.code !== "too_expensive") throw Error(answer.message);
  return codeOf(answer) === "ok";
});
