// A console may link two folders if both lie under one that it owns. It makes a new folder, and moves a stored one into it.
// Good: one commit can do both. CONTROL=1 uses two.
const { CONTROL, define, log, run, securedCluster, settle, signIn } = require("../lib");

run(async () => {
  const [node] = await securedCluster();
  const [root, old] = [
    ["Folder", "root"],
    ["Folder", "old"],
  ];
  await (await signIn(node, "write")).must([
    { put: root, set: { owner: "ann" } },
    { put: old },
    { link: [old, "IN", root] },
  ]);
  const isMine = (end) =>
    `EXISTS { MATCH (f:Folder)-[:IN*0..8]->(:Folder {owner: $auth.sub}) WHERE f = ${end}(this) }`;
  const create = {
    cypher: "MATCH (r:Folder {id: 'root'}) CREATE (:Folder {id: 'new'})-[:IN]->(r)",
  };
  const move = {
    cypher:
      "MATCH (f:Folder {id: 'old'})-[e:IN]->(), (p:Folder {id: 'new'}) DELETE e CREATE (f)-[:IN]->(p)",
  };
  await define(node, {
    folders: { label: "Folder", visible: "true" },
    parents: {
      type: "IN",
      visible: "true",
      writable: `${isMine("startNode")} AND ${isMine("endNode")}`,
    },
    create: { console: true, do: [create] },
    move: { console: true, do: [move] },
    both: { console: true, do: [create, move] },
  });
  const ann = await signIn(node, "console", "ann");
  if (CONTROL) await settle(() => ann.call("create"));
  const answer = await settle(() => ann.call(CONTROL ? "move" : "both"));
  log("the move got", answer);
  if (answer.code && answer.code !== "forbidden") throw Error(answer.message);
  return !answer.code;
});
