// One row of a named long list has a null key. Each page is within the node's limits, but the uncut list, which would show the gap, is too expensive.
// Good: the list has that row, or gives an error. CONTROL=1 makes the rows cheap.
const { CONTROL, jsClient, list, log, loneVoter, run } = require("../lib");

const query = `MATCH (p:Person)
  WHERE ($after IS NULL OR [p.rank] > $after) AND ($until IS NULL OR [p.rank] <= $until)
  WITH p ORDER BY p.rank LIMIT $limit
  RETURN p.rank AS rank, reduce(s = 0, i IN range(1, $work) | s + i * p.id) AS score ORDER BY rank LIMIT $limit`;

run(async () => {
  const { url } = await loneVoter("512m");
  const body = JSON.stringify({ people: { query, console: false } });
  const defined = await fetch(`${url}/v1/definitions`, { method: "POST", body });
  if (!defined.ok) throw new Error(await defined.text());
  const client = (await jsClient()).connect(url);
  await client.commit({
    do: list(1000, (i) => ({ put: ["Person", i], set: { rank: i || null } })),
  });
  const end = await new Promise((resolve) => {
    const onState = (state) => (state.hasMore ? pages.loadMore() : resolve(state));
    const params = { work: CONTROL ? 1n : 30000n };
    const pages = client.watchPages(
      { name: "people", params },
      { by: ["rank"], size: 25 },
      onState,
      resolve,
    );
  });
  client.close();
  log("the list ends with", end.code ?? `${end.rows.length} of 1000 rows`);
  if (end.code && end.code !== "bad_request") throw end;
  return end.code === "bad_request" || end.rows.length === 1000;
});
