// Only its further label Secret hides a document from a console. An unmarked `none` guard still finds it, and so tells whom it is about.
// Good: the guard's verdict doesn't depend on the hidden document, or `define` refuses the guard. CONTROL=1 has no such document.
const {
  accepts,
  codeOf,
  CONTROL,
  log,
  mustCommit,
  run,
  securedCluster,
  settle,
  signIn,
} = require("../lib");

run(async () => {
  const [node] = await securedCluster();
  await mustCommit(node, [{ put: ["Person", 1] }, { put: ["Person", 2] }]);
  if (!CONTROL)
    await mustCommit(node, [
      { cypher: "MATCH (p:Person {id: 1}) CREATE (:Doc:Secret {id: 1})-[:ABOUT]->(p)" },
    ]);
  const definitions = {
    secrets: { label: "Secret", visible: "$auth.cleared = true" },
    note: {
      console: true,
      if: [{ none: "MATCH (d:Doc)-[:ABOUT]->(:Person {id: $person}) RETURN d.id" }],
      do: [{ put: ["Note", 1] }],
    },
  };
  if (!(await accepts(node, definitions))) return true;
  const ann = await signIn(node, "console", "ann", { cleared: false });
  const note = async (person) => codeOf(await settle(() => ann.call("note", { person })));
  const answers = [await note(1), await note(2)];
  log(answers);
  return answers[0] === answers[1];
});
