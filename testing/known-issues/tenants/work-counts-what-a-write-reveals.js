// A write joins a team, which its policy refuses at the commit's end, and reads on. Its plan follows the new edge to the team's loads before
// it rejects each as hidden. So a console learns roughly how many loads that team has, from whether the write is too_expensive.
// Good: the answer doesn't depend on the team's loads. CONTROL=1 gives it none.
const { CONTROL, codeOf, define, log, run, securedCluster, settle, signIn } = require("../lib");

run(async () => {
  const [node] = await securedCluster();
  const backEnd = await signIn(node, "write");
  await backEnd.must([{ cypher: "CREATE (:User {id: 'ann'}), (:Team {id: 1}), (:Team {id: 2})" }]);
  const loads = "UNWIND range(1, $count) AS i CREATE (:Load {team: 2})";
  await backEnd.must([{ cypher: loads, params: { count: CONTROL ? 0 : 2000 } }]);
  await define(node, {
    users: { label: "User", visible: true },
    teams: { label: "Team", visible: true },
    members: { type: "MEMBER", visible: true, writable: false },
    loads: {
      label: "Load",
      visible: "this.team IN [(:User {id: $auth.sub})-[:MEMBER]->(t:Team) | t.id]",
    },
    join: {
      console: true,
      do: [
        {
          cypher: "MATCH (u:User {id: $auth.sub}), (t:Team {id: $team}) CREATE (u)-[:MEMBER]->(t)",
        },
        { cypher: "UNWIND range(1, 1000) AS i MATCH (l:Load) RETURN count(l)" },
      ],
    },
  });
  const ann = await signIn(node, "console", "ann");
  const answers = [];
  for (const team of [1, 2]) answers.push(codeOf(await settle(() => ann.call("join", { team }))));
  log(answers);
  if (answers[0] !== "forbidden") throw Error(`${answers}`);
  return answers[1] === answers[0];
});
