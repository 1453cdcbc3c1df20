// A secret code is a second way to see a load, and the caller can make its test fail. A filter by a value that the caller has stored
// doesn't stand back for that error, which so tells whether a hidden load passes the filter.
// Good: a bound below the hidden price and one above it get the same answer. CONTROL=1 declares a policy too.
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
  await mustCommit(node, [
    { put: ["Load", 1], set: { carrier: "bolt", owner: "bob", code: "k", price: 737 } },
  ]);
  const query = `MATCH (u:User {id: $auth.sub}) MATCH (l:Load {carrier: $auth.carrier})
    WHERE l.price > u.least AND (l.owner = $auth.sub OR l.code = toLower($code)) RETURN l.id`;
  const loads = CONTROL ? { label: "Load", visible: "this.owner = $auth.sub" } : null;
  if (!(await accepts(node, { find: { query }, loads }))) return true;
  const ann = await signIn(node, "console", "ann", { carrier: "bolt" });
  const answers = [];
  for (const least of [736, 737]) {
    await mustCommit(node, [{ put: ["User", "ann"], set: { least } }]);
    answers.push(codeOf(await settle(() => ann.readNamed("find", { code: 1 }))));
  }
  log(answers);
  return answers[0] === answers[1];
});
