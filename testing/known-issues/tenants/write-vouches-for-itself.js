// Only an admin may make an admin, and the `writable` conditions say so by a pattern. A vertex, or an edge at a new vertex, is tested
// in the graph that the commit leaves, where the caller is an admin already. So a console that calls a write with no guard makes itself one.
// Good: each write gets `forbidden`. CONTROL=1 has the console promote another user, who does not vouch for it.
const { CONTROL, run, log, securedCluster, signIn, define, codeOf } = require("../lib");

const IS_ADMIN =
  "EXISTS { (:User {id: $auth.sub})-[:MEMBER {admin: true}]->(t:Team) WHERE t = endNode(this) }";
const WRITES = {
  vertex: "CREATE (:Grant {user: $user, team: 1})",
  edgeOfNewUser: "MATCH (t:Team) CREATE (:User {id: $user})-[:MEMBER {admin: true}]->(t)",
};

run(async () => {
  const [n] = await securedCluster();
  await (await signIn(n, "admin")).must([{ cypher: "CREATE (:Team {id: 1})" }]);
  await define(n, {
    users: { label: "User", visible: true },
    teams: { label: "Team", visible: true, writable: false },
    members: { type: "MEMBER", visible: true, writable: IS_ADMIN },
    grants: {
      label: "Grant",
      visible: true,
      writable: "EXISTS { (:Grant {user: $auth.sub, team: this.team}) }",
    },
    ...Object.fromEntries(
      Object.entries(WRITES).map(([name, cypher]) => [name, { console: true, do: [{ cypher }] }]),
    ),
  });
  const answers = {};
  for (const name of Object.keys(WRITES)) {
    const user = CONTROL ? `other-${name}` : name;
    answers[name] = codeOf(await (await signIn(n, "console", name)).call(name, { user }));
  }
  log(answers);
  return Object.values(answers).every((code) => code === "forbidden");
});
