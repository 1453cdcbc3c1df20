// A secret code is a second way to see a load, and the caller can make its test fail together with a load's value. That error tells whether a hidden load passes a filter,
// if the filter goes by a value that the caller has stored, or the permission is a CASE that reads no claim.
// Good: a bound below the hidden price and one above it get the same answer. CONTROL=1 gives a code for which nothing fails.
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

const FORMS = [
  "l.carrier = $auth.carrier AND l.price > u.least AND (l.owner = $auth.sub OR l.code = l.salt + $code)",
  "l.carrier = u.carrier AND l.price > $least AND CASE WHEN l.owner = u.id THEN true ELSE l.code = l.salt + $code END",
];

run(async () => {
  const [node] = await securedCluster();
  await mustCommit(node, [
    { put: ["Load", 1], set: { carrier: "bolt", owner: "bob", code: 1, salt: 7, price: 737 } },
  ]);
  const ann = await signIn(node, "console", "ann", { carrier: "bolt" });
  let good = true;
  for (const form of FORMS) {
    const query = `MATCH (u:User {id: $auth.sub}) MATCH (l:Load) WHERE ${form} RETURN l.id`;
    if (!(await accepts(node, { find: { query } }))) continue;
    const answers = [];
    for (const least of [736, 737]) {
      await mustCommit(node, [{ put: ["User", "ann"], set: { carrier: "bolt", least } }]);
      const params = { code: CONTROL ? 1 : true, ...(form.includes("$least") && { least }) };
      answers.push(codeOf(await settle(() => ann.readNamed("find", params))));
    }
    log(form, answers);
    good &&= answers[0] === answers[1];
  }
  return good;
});
