// A console watches the first 50 titles that a word finds in its team's 50,000 rows. The matches come late in the order, and the view
// takes that long walk as a reason to scan the whole label. Good: it keeps to the team's indexes. CONTROL=1 puts the teams in a claim.
const { CONTROL, define, http, log, run, securedCluster, signIn, until } = require("../lib");

const ROWS = 100_000;
const KINDS = "bronze gilded carved painted woven glazed etched ivory silver clay".split(" ");
const THINGS = "vase mask bowl coin lamp helmet comb flute mirror urn".split(" ");
const titleOf = (n) => `${KINDS[Math.floor(n / 10) % 10]} ${THINGS[n % 10]} ${n}`;

run(async () => {
  const [node] = await securedCluster();
  const backEnd = await signIn(node, "write");
  const user = ["User", "ann"];
  const team = ["Team", 1];
  await backEnd.must([{ put: user }, { put: team }, { link: [user, "IN", team] }]);
  await backEnd.load(ROWS, (id) => [
    { put: ["Item", id], set: { team: id % 2, title: titleOf(id >> 1) } },
  ]);
  const teams = CONTROL ? "$auth.teams" : "[(:User {id: $auth.sub})-[:IN]->(t:Team) | t.id]";
  await define(node, {
    items: { label: "Item", visible: `this.team IN ${teams}` },
    find: {
      query:
        "MATCH (i:Item) WHERE search(i.title, $typed) RETURN i.id AS id, i.title AS title ORDER BY title, id LIMIT 50",
    },
  });
  const ann = await signIn(node, "console", "ann", { teams: [1] });
  const group = await ann.watchNamed("find", { typed: "vase" }).ready;
  if (group.rows?.m.length !== 50) throw Error(JSON.stringify(group));
  const figures = async () => (await http(node, "/v1/views")).views.find(({ work }) => work > 0);
  const { work, memory_bytes } = await until(figures, 60_000, "the view's figures");
  log({ work, memory_bytes });
  return memory_bytes < ROWS;
});
