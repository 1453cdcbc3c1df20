// A claim joins loads to the user, and a subquery in a later clause hides those that are sealed. The filter in the first clause
// runs for a sealed load too, and divides by zero exactly if the caller has guessed its price.
// Good: a right guess and a wrong one get the same answer. CONTROL=1 hides the sealed loads by a policy.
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
    { cypher: "CREATE (:Load {id: 1, carrier: 'bolt', price: 737})<-[:SEALS]-(:Court {id: 1})" },
  ]);
  const query = `MATCH (l:Load {carrier: $auth.carrier}) WHERE 1000 / (l.price - $guess) > 0
    WITH l WHERE NOT EXISTS { (l)<-[:SEALS]-(:Court) } RETURN l.id`;
  const loads = CONTROL
    ? { label: "Load", visible: "NOT EXISTS { (this)<-[:SEALS]-(:Court) }" }
    : null;
  if (!(await accepts(node, { near: { query }, loads }))) return true;
  const bolt = await signIn(node, "console", "ann", { carrier: "bolt" });
  const tryGuess = async (guess) => codeOf(await settle(() => bolt.readNamed("near", { guess })));
  const answers = { right: await tryGuess(737), wrong: await tryGuess(736) };
  log(answers);
  return answers.right === answers.wrong;
});
