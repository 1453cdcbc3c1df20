// A guard wants no path to a depot with a price. Its only permission is on the path's steps, and fails for the step to a hidden depot.
// Good: a right guess of that depot's price and a wrong one get the same verdict. With CONTROL=1 the permission is false instead.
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
  const carriers = CONTROL ? "['acme']" : "'acme'";
  await mustCommit(node, [
    {
      cypher: `CREATE (:Depot {id: 1})-[:ROUTE {carriers: ${carriers}}]->(:Depot {id: 2, price: 737})`,
    },
  ]);
  const none = `MATCH ANY SHORTEST (:Depot {id: 1}) (()-[r:ROUTE]->() WHERE $auth.carrier IN r.carriers)+
    (z:Depot {price: $guess}) RETURN z`;
  const book = { console: true, if: [{ none }], do: [{ cypher: "MERGE (:Booking {id: 1})" }] };
  if (!(await accepts(node, { book }))) return true;
  const bolt = await signIn(node, "console", "ann", { carrier: "bolt" });
  const tryGuess = async (guess) => codeOf(await settle(() => bolt.call("book", { guess })));
  const answers = { right: await tryGuess(737), wrong: await tryGuess(736) };
  log(answers);
  return answers.right === answers.wrong;
});
