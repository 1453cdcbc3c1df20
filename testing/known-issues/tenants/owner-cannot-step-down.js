// Owners and admins may change users, by two patterns in an OR. An owner makes itself an admin.
// Good: it commits. CONTROL=1 lists both roles in one pattern.
const { CONTROL, define, log, run, securedCluster, settle, signIn } = require("../lib");

run(async () => {
  const [node] = await securedCluster();
  await (await signIn(node, "write")).must([
    { cypher: "CREATE (:User {id: 'ann', role: 'owner'})" },
  ]);
  const has = (roles) => `EXISTS { MATCH (u:User {id: $auth.sub}) WHERE u.role IN [${roles}] }`;
  await define(node, {
    users: {
      label: "User",
      visible: "true",
      writable: CONTROL ? has("'owner', 'admin'") : `${has("'owner'")} OR ${has("'admin'")}`,
    },
    resign: {
      console: true,
      do: [{ cypher: "MATCH (u:User {id: $auth.sub}) SET u.role = 'admin'" }],
    },
  });
  const ann = await signIn(node, "console", "ann");
  const answer = await settle(() => ann.call("resign"));
  log("the write got", answer);
  if (answer.code && answer.code !== "forbidden") throw Error(answer.message);
  return !answer.code;
});
