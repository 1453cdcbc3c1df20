// Each row of a long list has a query of its own, until those fill the provider's 1,000 members. At the next page the list loses all its rows.
// Right: it keeps them. CONTROL=1 stops at 900 rows.
// Depends on timing.
const { CONTROL, cluster, connect, jsClient, render, run, sleep, until } = require("../lib");

const PEOPLE = `MATCH (p:Person) WHERE ($after IS NULL OR sortsAfter([p.id], $after)) AND ($until IS NULL OR NOT sortsAfter([p.id], $until))
  RETURN p.id AS id ORDER BY id LIMIT $limit`;

run(async () => {
  const [n] = await cluster();
  await (await connect()).load(1500, (i) => ({ put: ["Person", i] }));
  let shown;
  let wentBlank = false;
  function Row({ id, useQuery }) {
    useQuery("MATCH (p:Person {id: $id})-[:OWNS]->(l) RETURN count(l) AS loads", { id });
    return null;
  }
  await render((await jsClient()).connect(n.url), ({ usePages, useQuery }, element) => {
    shown = usePages(PEOPLE, {}, { by: ["id"], size: 50 });
    wentBlank ||= shown.error?.code === "too_large" && !shown.rows;
    return shown.rows?.map(({ id }) => element(Row, { id, key: id, useQuery }));
  });
  await until(() => shown?.live, 30000, "the first page");
  for (let page = 1; page < (CONTROL ? 18 : 22) && !wentBlank; page++) {
    shown.loadMore();
    await until(() => wentBlank || shown.rows?.length > 50 * page, 10000);
    await sleep(300);
  }
  return !wentBlank;
});
