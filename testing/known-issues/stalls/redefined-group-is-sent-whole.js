// A group's small member gets a new text, and the group is sent whole, with a large member that has not changed.
// Right: that one is not sent again. CONTROL=1 changes the small member's rows by a commit.
const { CONTROL, cluster, connect, define, run, until } = require("../lib");

run(async () => {
  const [n] = await cluster();
  const c = await connect();
  await c.load(300, (i) => ({ put: ["Load", i] }));
  const count = (more) => ({ query: `MATCH (d:Depot) RETURN count(d) + ${more}`, console: false });
  await define(n, {
    loads: { query: "MATCH (l:Load) RETURN l.id", console: false },
    count: count(0),
  });
  await c.ask({ op: "subscribe", members: { loads: { name: "loads" }, count: { name: "count" } } });
  const pushes = [];
  c.ws.on("message", (bytes) => pushes.push(JSON.parse(bytes)));
  if (CONTROL) await c.must([{ put: ["Depot", 1] }]);
  else await define(n, { count: count(1) });
  const hasNewCount = ({ members }) => JSON.stringify(members?.count ?? "").includes("[1]");
  return !(await until(() => pushes.find(hasNewCount), 30000, "the new count")).members.loads?.rows;
});
