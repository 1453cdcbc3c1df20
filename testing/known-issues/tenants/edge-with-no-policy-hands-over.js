// Documents follow a team by an edge type that has no policy. A write that sees everything moves the caller's edge to another user.
// Good: it is refused. CONTROL=1 gives the type a public policy.
const { CONTROL, define, log, run, securedCluster, settle, signIn } = require("../lib");

run(async () => {
  const [node] = await securedCluster();
  await (await signIn(node, "write")).must([
    { cypher: "CREATE (:User {id: 'ann'})-[:MEMBER]->(:Team)<-[:IN]-(:Doc), (:User {id: 'bob'})" },
  ]);
  await define(node, {
    docs: { label: "Doc", visible: "(this)-[:IN]->(:Team)<-[:MEMBER]-(:User {id: $auth.sub})" },
    ...(CONTROL ? { members: { type: "MEMBER", visible: "true" } } : {}),
    pass: {
      console: true,
      sees: "all",
      do: [
        {
          cypher:
            "MATCH (:User {id: $auth.sub})-[m:MEMBER]->(t), (u:User {id: 'bob'}) DELETE m CREATE (u)-[:MEMBER]->(t)",
        },
      ],
    },
  });
  const ann = await signIn(node, "console", "ann");
  const answer = await settle(() => ann.call("pass"));
  log("the write got", answer);
  if (answer.code && answer.code !== "forbidden") throw Error(answer.message);
  return Boolean(answer.code);
});
