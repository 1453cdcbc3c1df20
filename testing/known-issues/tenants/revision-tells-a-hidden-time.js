// Bob watches which of his loads are overdue. When one falls due, the quiet cluster takes a revision, which Ann's console sees.
// Good: Ann's revision stays. With CONTROL=1 Bob watches nothing.
// Its scene depends on timing.
const { CONTROL, define, log, run, securedCluster, signIn, sleep } = require("../lib");

run(async () => {
  const [node] = await securedCluster();
  await define(node, {
    loads: { label: "Load", visible: "this.owner = $auth.sub" },
    overdue: { query: "MATCH (l:Load) WHERE l.due < timestamp() RETURN l.id" },
    mine: { query: "MATCH (l:Load) RETURN l.id" },
  });
  const [backEnd, ann, bob] = [
    await signIn(node, "write"),
    await signIn(node, "console", "ann"),
    await signIn(node, "console", "bob"),
  ];
  const due = Date.now() + 8000;
  await backEnd.must([{ put: ["Load", 1], set: { owner: "bob", due } }]);
  if (!CONTROL) await bob.watchNamed("overdue").ready;
  const revision = async () =>
    (await ann.ask({ op: "query", members: { m: { name: "mine" } } })).revision;
  const before = await revision();
  if (Date.now() > due) throw Error("the load fell due too early");
  await sleep(due + 3000 - Date.now());
  const after = await revision();
  log({ before, after });
  return before === after;
});
