// `abreast define` gives no notice for a misspelt label in a policy, which then hides nothing.
// Right: it names the word. CONTROL=1 puts the slip into a query.
const { CONTROL, abreast, mustCommit, run, securedCluster, writeFile } = require("../lib");

run(async () => {
  const [n] = await securedCluster();
  await mustCommit(n, [{ cypher: "CREATE (:Patient:Sealed {id: 1})" }]);
  const slip = CONTROL
    ? { console: false, query: "MATCH (p:sealed) RETURN p.id" }
    : { label: "sealed", visible: false };
  return (await abreast(n, "define", writeFile("names.json", { secrets: slip }))).text.includes(
    "sealed",
  );
});
