// `abreast update` gives no notice for a misspelt property, so one slip in a migration erases every weight.
// Right: it names the word. CONTROL=1 sends the statement with `abreast commit`.
const { CONTROL, abreast, cluster, mustCommit, run } = require("../lib");

run(async () => {
  const [n] = await cluster();
  await mustCommit(n, [{ put: ["Patient", 1], set: { pounds: 150 } }]);
  const command = CONTROL ? ["commit", "--cypher"] : ["update"];
  const { text } = await abreast(
    n,
    ...command,
    "MATCH (p:Patient) SET p.kg = p.ponds * 0.45 REMOVE p.pounds",
  );
  return text.includes("ponds");
});
