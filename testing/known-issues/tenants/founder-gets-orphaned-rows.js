// Documents name their team in a property, and one names a team that is not stored. A stranger founds a team with that id, and reads the document.
// Good: the stranger reads nothing. CONTROL=1 stores the team.
const { CONTROL, define, log, run, securedCluster, settle, signIn } = require("../lib");

run(async () => {
  const [node] = await securedCluster();
  const team = CONTROL ? [{ put: ["Team", "bolt"] }] : [];
  await (await signIn(node, "write")).must([
    { put: ["User", "eve"] },
    { put: ["Doc", 1], set: { team: "bolt" } },
    ...team,
  ]);
  const member = "(:User {id: $auth.sub})-[:MEMBER]->";
  await define(node, {
    users: { label: "User", visible: "true" },
    teams: { label: "Team", visible: "true" },
    docs: { label: "Doc", visible: `EXISTS { ${member}(:Team {id: this.team}) }` },
    members: {
      type: "MEMBER",
      visible: "true",
      writable: `EXISTS { MATCH ${member}(t) WHERE t = endNode(this) }`,
    },
    mine: { query: "MATCH (d:Doc) RETURN d.id" },
    found: {
      console: true,
      do: [
        {
          cypher:
            "MATCH (u:User {id: $auth.sub}) MERGE (t:Team {id: 'bolt'}) CREATE (u)-[:MEMBER]->(t)",
        },
      ],
    },
  });
  const eve = await signIn(node, "console", "eve");
  const answer = await settle(() => eve.call("found"));
  if (answer.code && answer.code !== "forbidden") throw Error(answer.message);
  const rows = await eve.readNamed("mine");
  log("the write got", answer, "and the stranger reads", rows);
  return rows.length === 0;
});
