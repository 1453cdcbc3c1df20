// Only a team's admins may link its admins. A console creates a team with itself as the first one, under a condition that names the team after its pattern.
// Good: it commits. CONTROL=1 writes the condition as one pattern.
const { CONTROL, define, log, run, securedCluster, settle, signIn } = require("../lib");

run(async () => {
  const [node] = await securedCluster();
  await (await signIn(node, "write")).must([{ put: ["User", "ann"] }]);
  const pattern = "MATCH (:User {id: $auth.sub})-[:ADMIN]->(t:Team)";
  await define(node, {
    users: { label: "User", visible: "true" },
    teams: { label: "Team", visible: "true" },
    admins: {
      type: "ADMIN",
      visible: "true",
      writable: `EXISTS { ${pattern} ${CONTROL ? "" : "WITH t"} WHERE t = endNode(this) RETURN t }`,
    },
    found: {
      console: true,
      do: [{ cypher: "MATCH (u:User {id: $auth.sub}) CREATE (u)-[:ADMIN]->(:Team {id: 1})" }],
    },
  });
  const ann = await signIn(node, "console", "ann");
  const answer = await settle(() => ann.call("found"));
  log("the write got", answer);
  if (answer.code && answer.code !== "forbidden") throw Error(answer.message);
  return !answer.code;
});
