// A step fails only on a longer path of a bounded chain, and the search for the shortest passes its budget. Most of the graph is then deleted.
// A read now gives rows, but the group doesn't search again while its error stays the same.
// Good: the group has the read's rows. CONTROL=1 opens the group after the deletion.
const { CONTROL, cluster, connect, list, log, run, settle, until } = require("../lib");

const QUERY =
  "MATCH (:Depot {id: -1})-[r:ROAD*1..2 WHERE 2 / r.km > 0]->()-[:ROAD]->(c) RETURN DISTINCT c.id AS id ORDER BY id";
const OTHERS = 20000;
const depot = (id) => ({ put: ["Depot", id] });
const road = (from, to, km) => ({ link: [["Depot", from], "ROAD", ["Depot", to]], set: { km } });

run(async () => {
  const [n] = await cluster();
  const c = await connect(n.port);
  await settle(() => c.commit(list(OTHERS + 4, (i) => depot(i - 4))));
  await c.must([road(-1, -2, 1), road(-1, -3, 1), road(-3, -2, 0), road(-2, -4, 1)]);
  await c.load(OTHERS, (i) => road(i, (i + 1) % OTHERS, 1));
  const early = CONTROL ? undefined : await c.watch(QUERY).ready;

  const { revision } = await c.must(list(OTHERS, (i) => ({ delete: ["Depot", i] })));
  const group = early ?? (await c.watch(QUERY).ready);
  const rows = await c.read(QUERY, undefined, { min: revision });
  if (!Array.isArray(rows)) throw Error(JSON.stringify(rows));
  const agrees = await until(() => JSON.stringify(group.rows.m) === JSON.stringify(rows), 5000);
  log("the read has", rows, "and the group", group.rows.m);
  return !!agrees;
});
