// A write looks loads up by each price of a list, and an index finds them before the written permission rejects them.
// A console that repeats one price passes the limit on steps, with its slack, only if hidden loads have that price.
// Good: a right guess and a wrong one get the same answer. CONTROL=1 declares a policy too.
const {
  codeOf,
  CONTROL,
  define,
  list,
  log,
  run,
  securedCluster,
  settle,
  signIn,
} = require("../lib");

run(async () => {
  const [node] = await securedCluster();
  await (await signIn(node, "write")).must(
    list(3000, (id) => ({
      put: ["Load", id],
      set: { carrier: "acme", price: id < 100 ? 500 : -id },
    })),
  );
  const cypher = `UNWIND $prices AS price MATCH (l:Load {price: price})
    WHERE l.public OR l.carrier = $auth.carrier SET l.seen = true`;
  const loads = CONTROL ? { label: "Load", visible: "this.carrier = $auth.carrier" } : null;
  await define(node, { mark: { console: true, do: [{ cypher }] }, loads });
  const bolt = await signIn(node, "console", "ann", { carrier: "bolt" });
  const tryGuess = async (price) =>
    codeOf(await settle(() => bolt.call("mark", { prices: list(3000, () => price) })));
  const answers = { right: await tryGuess(500), wrong: await tryGuess(501) };
  log(answers);
  return answers.right === answers.wrong;
});
