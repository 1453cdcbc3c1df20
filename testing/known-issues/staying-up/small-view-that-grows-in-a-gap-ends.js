// A small view grows in the gap of a group with every_ms. The operators that take it over get only a first evaluation's steps, and it ends.
// Right: the group goes on. CONTROL=1 adds a condition that makes it no row view.
// Not in CI: it waits for over a minute.
const {
  CONTROL,
  PORT,
  cluster,
  connect,
  jsClient,
  list,
  log,
  run,
  sleep,
  until,
} = require("../lib");

run(async () => {
  await cluster();
  const c = await connect();
  const load = (i) => [
    { put: ["Load", i], set: { tons: i % 50, note: "a" } },
    { link: [["Desk", 1], "HANDLES", ["Load", i]] },
    { link: [["Load", i], "AT", ["Depot", i < 4 ? 2 + i : 1]] },
  ];
  const truck = (id, tons, depot) => [
    { put: ["Truck", id], set: { tons } },
    { link: [["Truck", id], "PARKED", ["Depot", depot]] },
  ];
  await c.must([{ put: ["Desk", 1] }, ...list(5, (i) => ({ put: ["Depot", i + 1] }))]);
  await c.load(4, (i) => [...load(i), ...truck(-1 - i, 99, 2 + i)]);
  const query = `MATCH (:Desk {id: 1})-[:HANDLES]->(l:Load)-[:AT]->(:Depot)<-[:PARKED]-(t:Truck)
    WHERE t.tons - l.tons > 0 ${CONTROL ? "AND l.note =~ 'a'" : ""} RETURN count(*)`;
  const client = (await jsClient()).connect(`http://127.0.0.1:${PORT}`);
  let failure;
  const group = client.watch(
    { m: { query } },
    () => {},
    (error) => {
      failure = error;
    },
    { everyMs: 30000 },
  );
  await group.sync();

  let { revision } = await c.must(list(4000, (i) => truck(i, i % 60, 1)).flat());
  for (let k = 0; k < 40; k++, await sleep(550))
    ({ revision } = await c.must(list(200, (i) => load(4 + 200 * k + i)).flat()));
  await until(() => failure || group.state.revision >= revision, 120000, "the next push");
  log(failure?.message ?? "the group goes on");
  return !failure;
});
