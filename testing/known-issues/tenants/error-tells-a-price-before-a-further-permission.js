// A further permission hides one of the tenant's loads. A test in an OR with a claim fails, and so tells the load's price.
// Good: a right guess and a wrong one get the same answer. CONTROL=1 declares a policy too.
const {
  CONTROL,
  codeOf,
  define,
  log,
  mustCommit,
  run,
  securedCluster,
  settle,
  signIn,
} = require("../lib");

run(async () => {
  const [node] = await securedCluster();
  const ann = await signIn(node, "console", "ann", { carrier: "bolt", dept: "y" });
  await mustCommit(node, [
    { put: ["Load", 1], set: { carrier: "bolt", owner: "bob", dept: "x", code: "k", price: 500 } },
  ]);
  if (CONTROL) await define(node, { loads: { label: "Load", visible: "this.dept = $auth.dept" } });
  const forms = [
    [
      "WHERE l.owner = $auth.sub OR 1 / (l.price - $guess) > 5 WITH l WHERE l.dept = $auth.dept",
      {},
    ],
    [
      "WHERE l.price = $guess WITH l WHERE l.owner = $auth.sub OR l.code = toLower($code)",
      { code: 1 },
    ],
  ];
  let good = true;
  for (const [form, more] of forms) {
    const cypher = `MATCH (l:Load {carrier: $auth.carrier}) ${form} RETURN l.id`;
    await define(node, { w: { console: true, do: [{ cypher }] } });
    const tryGuess = async (guess) => codeOf(await settle(() => ann.call("w", { guess, ...more })));
    const answers = { right: await tryGuess(500), wrong: await tryGuess(501) };
    log(form, answers);
    good &&= answers.right === answers.wrong;
  }
  return good;
});
