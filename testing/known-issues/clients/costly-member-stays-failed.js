// The data make a named query too expensive for a while. Its member keeps that error in the live pushes of later
// revisions, at which a fresh query gives rows. Right: the member gets its rows back.
const { CONTROL, cluster, define, jsClient, log, mustCommit, run, until } = require("../lib");

run(async () => {
  const [n] = await cluster();
  const setSize = (size) => mustCommit(n, [{ put: ["Batch", 1], set: { size } }]);
  await setSize(1);
  const query = "MATCH (b:Batch) RETURN size(range(1, b.size)), [i IN range(1, b.size) | i][0]";
  await define(n, { sizes: { query, console: false } });
  const client = (await jsClient()).connect(n.url);
  const members = { m: { name: "sizes" } };
  const group = client.watch(members, () => {});
  await group.sync(0);
  if (!CONTROL) {
    await setSize(3_000_000);
    await until(() => group.state.members.m.error, 30000, "the member's error");
  }

  const { revision } = await setSize(2);
  await group.sync(revision);
  if (!(await client.query(members, { at: revision })).members.m.rows) throw Error("no fresh rows");
  const hasRows = await until(() => group.state.members.m.rows, 5000);
  log(group.state);
  return !!hasRows;
});
