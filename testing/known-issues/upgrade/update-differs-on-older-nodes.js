// `abreast update` counts on a statement taking its rows in the order of their ids. A node of release 0.9.0 takes them in its plan's order, and the
// command doesn't check the node's release. So the last row of the batches is not the last row of one commit.
// Good: the command is refused, or stores what one commit does. CONTROL=1 runs a node of this release.
// Not in CI: it needs release 0.9.0.
const {
  connect,
  CONTROL,
  log,
  loneVoter,
  mustCommit,
  release,
  run,
  runAgainst,
} = require("../lib");

const ASSETS = 300;
const statement = (depot) =>
  `MATCH (a:Asset)-[:IN]->(:Bay)-[:AT]->(d:Depot {id: ${depot}}) SET a.seen = true, d.last = a.id`;

run(async () => {
  const node = await loneVoter("512m", { launcher: CONTROL ? undefined : release("0.9.0") });
  const ids = [1, 2];
  await mustCommit(node, [
    ...ids.flatMap((id) => [{ put: ["Depot", id] }, { put: ["Bay", id] }]),
    ...ids.flatMap((bay) => ids.map((id) => ({ link: [["Bay", bay], "AT", ["Depot", id]] }))),
  ]);
  const c = await connect();
  await c.load(ASSETS, (i) => [
    { put: ["Asset", i] },
    { link: [["Asset", i], "IN", ["Bay", i < ASSETS / 2 ? 2 : 1]] },
  ]);
  await mustCommit(node, [{ cypher: statement(1) }]);
  const { rc } = await runAgainst(node, "update", statement(2));
  const [[byCommit], [byUpdate]] = await c.read("MATCH (d:Depot) RETURN d.last ORDER BY d.id");
  log({ byCommit, byUpdate });
  return byUpdate === (rc ? null : byCommit);
});
