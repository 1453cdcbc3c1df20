// While a cluster is at feature level 2, its log takes `<` between two vertices to be null. An upgraded node holds such a commit back, but one of
// release 0.3.0 lets it through. So a `none` guard holds though the same query gives a row on an upgraded node.
// Good: the commit is refused. CONTROL=1 finishes the upgrade first.
// Its scene depends on timing.
const { commit, connect, CONTROL, halfUpgraded, log, run } = require("../lib");

run(async () => {
  const voters = await halfUpgraded({ version: "0.3.0", level: 2, upgraded: CONTROL ? 3 : 1 });
  const c = await connect();
  await c.must([{ put: ["Shift", 1] }, { put: ["Shift", 2] }]);
  const query = `MATCH (a:Shift {id: 1}), (b:Shift {id: 2}) WITH [a, 0][0] AS x, [b, 0][0] AS y
    WHERE x < y OR y < x RETURN 1`;
  const rows = await c.read(query);
  if (rows.length !== 1) throw Error(JSON.stringify(rows));
  const r = await commit(voters[2], [{ put: ["Truck", 1] }], { if: [{ none: query }] });
  log({ rows, commit: r.code ?? r.op });
  return r.op !== "committed";
});
