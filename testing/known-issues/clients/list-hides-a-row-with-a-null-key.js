// A long list of 100 rows is sorted by a property that one row lacks. That row sorts last, and compares with no page's end, so no page has it.
// The list ends with 99 rows, and says that it is whole.
// Good: the list has all rows, or gives an error. CONTROL=1 gives each row a number.
// Its scene depends on timing.
const { CONTROL, jsClient, log, mustBeReady, run, startNode } = require("../lib");

const query = `MATCH (t:Task)
  WHERE ($after IS NULL OR [t.due, t.id] > $after) AND ($until IS NULL OR [t.due, t.id] <= $until)
  RETURN t.due AS due, t.id AS id ORDER BY due, id LIMIT $limit`;

run(async () => {
  const { connect } = await jsClient();
  const n = startNode(0, [0]);
  await mustBeReady(n);
  const client = connect(n.url);
  const task = (_, i) => ({ put: ["Task", i], set: { due: i === 55 && !CONTROL ? null : i } });
  await client.commit({ do: Array.from({ length: 100 }, task) });
  const end = await new Promise((resolve) => {
    const onState = (state) => (state.hasMore ? list.loadMore() : resolve(state));
    const list = client.watchPages({ query }, { by: ["due", "id"], size: 10 }, onState, resolve);
  });
  client.close();
  log("the list ended with", end.code ?? `${end.rows.length} rows`);
  return end.code === "bad_request" || end.rows.length === 100;
});
