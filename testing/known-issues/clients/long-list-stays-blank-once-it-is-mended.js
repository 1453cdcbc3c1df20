// A named long list with three pages is defined in a form that is too expensive, and then as before. It stays blank for good.
// Right: it has rows again. CONTROL=1 removes the name for that time instead.
const {
  CONTROL,
  cluster,
  connect,
  define,
  jsClient,
  log,
  render,
  run,
  sleep,
  until,
} = require("../lib");

const people = (more) => ({
  console: false,
  query: `MATCH (p:Person) ${more} WHERE ($after IS NULL OR sortsAfter([p.id], $after)) AND ($until IS NULL OR NOT sortsAfter([p.id], $until))
    RETURN p.id AS id ORDER BY id LIMIT $limit`,
});
const COSTLY =
  "WITH p, size([x IN range(1, 30000000 + p.id) WHERE x % 7 = p.id]) AS n WHERE n >= 0 WITH p";

run(async () => {
  const [n] = await cluster();
  await (await connect()).load(100, (i) => ({ put: ["Person", i] }));
  await define(n, { people: people("") });
  let shown;
  await render((await jsClient()).connect(n.url), ({ usePages }) => {
    shown = usePages({ name: "people" }, {}, { by: ["id"], size: 10 });
  });
  for (const rows of [10, 20, 30]) {
    if (rows > 10) shown.loadMore();
    await until(() => shown?.rows?.length === rows, 30000, `${rows} rows`);
    await sleep(300);
  }
  await define(n, { people: CONTROL ? null : people(COSTLY) });
  await until(() => shown.error, 60000, "the error");
  await sleep(2000);
  await define(n, { people: people("") });
  const hasHealed = await until(() => shown.live && shown.rows?.length > 0 && !shown.error, 20000);
  log(shown.error?.message ?? "the list has rows");
  return !!hasHealed;
});
