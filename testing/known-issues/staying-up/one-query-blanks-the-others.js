// A React page has eight panels under one GroupProvider. An admin removes the named query that the first one uses, which ends the group. The provider finds the culprit by opening
// the group again with half of its members, then a quarter, and drops the results of those that are left out. So the seven healthy panels lose their rows, render "Loading", and
// unmount what they held, such as a half-typed form. Good: they keep their rows, stale, and only the first has an error. CONTROL=1 removes a name that no panel uses.
// Depends on timing.
const { E, sleep, log, cluster, run } = require("../lib/harness");
const { js, react, until } = require("../lib/clients");

run(async () => {
  const { connect } = await js();
  const { GroupProvider, useQuery, React, h, create } = await react();
  const [n] = await cluster({ java: "-Xmx512m" });
  const client = connect(n.url);
  const define = async (names) => {
    const r = await fetch(`${n.url}/v1/definitions`, {
      method: "POST",
      body: JSON.stringify(names),
    });
    if (!r.ok) throw Error(await r.text());
  };
  const query = { query: "MATCH (t:Truck {id: $id}) RETURN t.id AS id" };
  const panels = [];
  const unmounted = new Set();
  await define({ old: query, unused: query, truck: query });
  await client.commit({ do: [...Array(8).keys()].map((id) => ({ put: ["Truck", id] })) });
  const Form = ({ id }) => {
    React.useEffect(() => () => void unmounted.add(id), []);
    return null;
  };
  function Panel({ id }) {
    const { rows, live, error } = useQuery({ name: id ? "truck" : "old" }, { id });
    panels[id] = error?.code ?? live;
    return rows ? h(Form, { id }) : (error?.message ?? "Loading");
  }
  create(
    h(
      GroupProvider,
      { client },
      [...Array(8).keys()].map((id) => h(Panel, { id, key: id })),
    ),
  );
  if (!(await until(() => panels.length && panels.every((one) => one === true), 10000)))
    throw Error("the page did not load");
  await define({ [E("CONTROL") ? "unused" : "old"]: null });
  await sleep(6000);
  unmounted.delete(0);
  log("6 s later, the panels are live or have the error:", panels);
  log("healthy panels that lost their rows meanwhile, of 7:", unmounted.size);
  return !unmounted.size;
});
