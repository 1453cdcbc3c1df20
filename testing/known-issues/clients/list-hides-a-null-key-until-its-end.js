// A long list is sorted by city and name, and one person of the first city has no name. That row compares with no page's end in its city, so no page has it.
// The list shows the second city with no error, and notices the gap only once it is read to its end.
// Good: the list has that row, or gives an error. CONTROL=1 gives everyone a name.
// Its scene depends on timing.
const { CONTROL, jsClient, list, log, loneVoter, run } = require("../lib");

const query = `MATCH (p:Person)
  WHERE ($after IS NULL OR [p.city, p.name] > $after) AND ($until IS NULL OR [p.city, p.name] <= $until)
  RETURN p.city AS city, p.name AS name ORDER BY city, name LIMIT $limit`;

run(async () => {
  const client = (await jsClient()).connect((await loneVoter("512m")).url);
  const name = (i) => (i === 5 && !CONTROL ? null : `name ${100 + i}`);
  await client.commit({
    do: list(100, (i) => ({
      put: ["Person", i],
      set: { city: i < 25 ? "A" : "B", name: name(i) },
    })),
  });
  const shown = await new Promise((resolve) => {
    const onState = (state) => (state.rows.length < 40 ? pages.loadMore() : resolve(state));
    const pages = client.watchPages(
      { query },
      { by: ["city", "name"], size: 10 },
      onState,
      resolve,
    );
  });
  client.close();
  const count = shown.rows?.filter(({ city }) => city === "A").length;
  log("the first city has", shown.code ?? `${count} of 25 rows`);
  return shown.code === "bad_request" || count === 25;
});
