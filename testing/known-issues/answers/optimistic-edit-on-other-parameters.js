// A React panel lists one truck's loads. The dispatcher adds a load to truck 17 with `optimistic`, and turns to truck 18 while the commit is still on its way
// (here it goes through the page's backend, which takes 3 s). The hook keeps its edits when its parameters change, so truck 18's rows show truck 17's new load, marked live.
// Good: an edit shows only on the rows of the query that it was made for. CONTROL=1 waits for the commit before turning.
const { E, sleep, log, cluster, run } = require("../lib/harness");
const { js, react, until } = require("../lib/clients");

run(async () => {
  const { connect } = await js();
  const { GroupProvider, useQuery, React, h, create } = await react();
  const [n] = await cluster({ java: "-Xmx512m" });
  const client = connect(n.url);
  const backend = connect(n.url);
  const load = (id, truck) => [
    { put: ["Load", id] },
    { link: [["Load", id], "ON", ["Truck", truck]] },
  ];
  await client.commit({
    do: [{ put: ["Truck", 17] }, { put: ["Truck", 18] }, ...load("sand", 17), ...load("milk", 18)],
  });
  const shown = [];
  let panel;
  function Loads() {
    const [truck, turn] = React.useState(17);
    const { rows, live, optimistic } = useQuery(
      "MATCH (:Truck {id: $truck})<-[:ON]-(l:Load) RETURN l.id AS id",
      { truck },
    );
    React.useEffect(() => {
      panel = { turn, optimistic, live };
      shown.push({ truck, live, loads: rows?.map((row) => row.id) });
    });
    return null;
  }
  create(h(GroupProvider, { client }, h(Loads)));
  await until(() => panel?.live, 10000);
  const commit = panel.optimistic(
    sleep(3000).then(() => backend.commit({ do: load("acid", 17) })),
    (rows) => [...rows.filter((row) => row.id !== "acid"), { id: "acid" }],
  );
  await (E("CONTROL") ? commit.then(() => sleep(500)) : sleep(200));
  panel.turn(18);
  await commit;
  await sleep(1500);
  for (const one of shown) log(one);
  const wrong = shown.filter(
    (one) => one.truck === 18 && one.live && one.loads.includes("acid"),
  ).length;
  log("live renders of truck 18 with truck 17's load:", wrong);
  return !wrong;
});
