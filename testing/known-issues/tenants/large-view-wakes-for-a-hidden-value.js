// A view that has found over a quarter of a label watches the whole label, and tests each change with its own conditions. So it is advanced
// when a hidden load's price crosses the console's guess, and not otherwise. Its rows stay right.
// Good: both guesses cost as many advances. With CONTROL=1 the console owns few loads.
// Depends on timing.
const { CONTROL, define, http, log, run, securedCluster, signIn, until } = require("../lib");

run(async () => {
  const [node] = await securedCluster();
  await define(node, {
    loads: { label: "Load", visible: "(this)<-[:OWNS]-(:User {id: $auth.sub})" },
    dear: { console: true, query: "MATCH (l:Load) WHERE l.price > $guess RETURN l.id" },
  });
  const backEnd = await signIn(node, "write");
  await backEnd.must([{ put: ["User", "ann"] }, { put: ["User", "bob"] }]);
  await backEnd.load(1000, (id) => [
    { put: ["Load", id], set: { price: 1 } },
    { link: [["User", id < (CONTROL ? 100 : 500) ? "ann" : "bob"], "OWNS", ["Load", id]] },
  ]);
  const setPrice = (id, price) => backEnd.must([{ put: ["Load", id], set: { price } }]);
  const ann = await signIn(node, "console", "ann");
  const guesses = [650, 750];
  const groups = await Promise.all(guesses.map((guess) => ann.watchNamed("dear", { guess }).ready));
  for (let round = 0; round < 10; round++) {
    await setPrice(999, round % 2 ? 600 : 700);
    // A push for one of her own loads shows that both views have seen the hidden write.
    const { revision } = await setPrice(0, round % 2 ? 1 : 800);
    await until(() => groups.every((group) => group.revision >= revision), 60000, "a push");
  }
  const { views } = await http(node, "/v1/views");
  const [crossed, missed] = guesses.map(
    (guess) => views.find((view) => view.params.guess === guess).advances,
  );
  log({ crossed, missed });
  return crossed === missed;
});
