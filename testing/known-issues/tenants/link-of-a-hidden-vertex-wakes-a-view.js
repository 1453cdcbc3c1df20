// Consoles watch the public notes at a depot, and nearly all writes concern them, so their sieves are no longer asked. A hidden load that is
// linked to the depot by the same type of edge then advances only the views whose guesses its price passes. Their rows stay right.
// Good: two guesses cost as many advances. With CONTROL=1 the loads are linked by another type.
// Depends on timing.
const {
  CONTROL,
  define,
  http,
  list,
  log,
  run,
  securedCluster,
  signIn,
  sleep,
  until,
} = require("../lib");

run(async () => {
  const [node] = await securedCluster();
  await define(node, {
    loads: { label: "Load", visible: "this.owner = $auth.sub" },
    notes: { label: "Note", visible: "true" },
    depots: { label: "Depot", visible: "true" },
    at: { type: "AT", visible: "true" },
    dear: {
      console: true,
      query: "MATCH (:Depot {id: 1})<-[:AT]-(n:Note) WHERE n.price > $guess RETURN n.id",
    },
  });
  const backEnd = await signIn(node, "write");
  const place = (vertex, type, price) => [
    { put: vertex, set: { owner: "bob", price } },
    { link: [vertex, type, ["Depot", 1]] },
  ];
  const type = CONTROL ? "NEAR" : "AT";
  await backEnd.must([{ put: ["Depot", 1] }, ...place(["Load", -1], type, 1)]);
  await backEnd.load(1000, (id) => place(["Note", id], "AT", 1));
  const ann = await signIn(node, "console", "ann");
  const guesses = [650, ...list(15, (i) => 750 + i)];
  const groups = await Promise.all(guesses.map((guess) => ann.watchNamed("dear", { guess }).ready));
  const setPrice = (id, price) => backEnd.must([{ put: ["Note", id], set: { price } }]);
  async function showAll(id, price) {
    const { revision } = await setPrice(id, price);
    await until(() => groups.every((group) => group.revision >= revision), 60000, "a push");
  }
  async function advances() {
    const { views } = await http(node, "/v1/views");
    return [650, 750].map((guess) => views.find((view) => view.params.guess === guess).advances);
  }
  for (let round = 0; round < 1500; round++) await setPrice(1, round % 2 ? 1 : 900);
  await showAll(2, 900);
  const before = await advances();
  for (let round = 0; round < 10; round++) {
    await backEnd.must(place(["Load", round], type, 700));
    // One advance would otherwise take in both commits.
    await sleep(100);
    await showAll(0, round % 2 ? 1 : 800);
  }
  const [crossed, missed] = (await advances()).map((count, i) => count - before[i]);
  log({ crossed, missed });
  return crossed === missed;
});
