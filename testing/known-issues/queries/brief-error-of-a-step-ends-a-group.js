// A bounded chain tests its steps, and a hop of its type follows it. One step's test fails for one revision.
// The query runs again to search for the shortest paths, which is too costly on 60,000 edges, so its group ends.
// Good: the group shows the error and goes on. CONTROL=1 has a column fail instead.
const { CONTROL, connect, log, loneVoter, run, until } = require("../lib");

run(async () => {
  await loneVoter("1g");
  const c = await connect();
  const YARDS = 20000;
  const route = (from, to) => ({ link: [from, "ROUTE", to], set: { km: 1 } });
  const depot = (id) => ["Depot", id];
  const yard = (i) => ["Yard", i % YARDS];
  await c.load(YARDS, (i) => [{ put: yard(i) }]);
  await c.load(YARDS, (i) => [1, 7, 31].map((step) => route(yard(i), yard(i + step))), 2000);
  await c.must([..."azy"].map((id) => ({ put: depot(id), set: { docks: 1 } })));
  await c.must([route(depot("a"), depot("z")), route(depot("z"), depot("y"))]);
  await c.load(40, (i) => [route(depot("a"), yard(i * 400))]);
  const query = `MATCH (:Depot {id: 'a'})-[r:ROUTE*1..3 WHERE 10 / r.km > 1]->(z)-[:ROUTE]->(y)
    RETURN DISTINCT 12 / y.docks`;
  const group = await c.watch(query).ready;
  for (const divisor of [0, 2]) {
    const change = CONTROL
      ? { put: depot("y"), set: { docks: divisor } }
      : { ...route(depot("a"), depot("z")), set: { km: divisor } };
    const { revision } = await c.must([change]);
    await until(() => group.error || group.revision >= revision, 60000, "a push");
    log(group.error ?? group.rows.m);
  }
  return !group.error;
});
