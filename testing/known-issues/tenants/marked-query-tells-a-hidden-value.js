// A query that is marked "sees": "all" holds its own permission, which fails on one hidden load. It gives an error exactly if that
// load passes the filter, so a console finds its price by halving. Right: the answers don't depend on it. CONTROL=1 stores a list of readers.
const { CONTROL, codeOf, define, log, mustCommit, run, securedCluster, signIn } = require("../lib");

run(async () => {
  const [n] = await securedCluster();
  const query = "MATCH (l:Load) WHERE $auth.sub IN l.readers AND l.price < $below RETURN l.id";
  await define(n, { cheap: { sees: "all", query } });
  await mustCommit(n, [
    { put: ["Load", 2], set: { readers: CONTROL ? ["bob"] : "bob", price: 31337 } },
  ]);
  const ann = await signIn(n, "console", "ann");
  const answers = [
    await ann.readNamed("cheap", { below: 31337 }),
    await ann.readNamed("cheap", { below: 31338 }),
  ];
  log(answers);
  return codeOf(answers[0]) === codeOf(answers[1]);
});
