// A policy compares a load's time with the clock, beside the pattern that says whose load it is. So the node sets an alarm for another tenant's load,
// and a quiet cluster takes a revision at that moment. A console reads that revision's time, and so learns when that load expires.
// Good: no revision comes at that time. CONTROL=1 has the query compare the time.
// Its scene depends on timing.
const {
  CONTROL,
  cluster,
  define,
  jvm,
  log,
  release,
  run,
  secured,
  setting,
  signIn,
  sleep,
} = require("../lib");

run(async () => {
  const launcher = setting("RELEASE") && release(setting("RELEASE"));
  const [node] = await cluster({ java: jvm("512m"), launcher, ...secured() });
  const owns = "(this)<-[:OWNS]-(:User {id: $auth.sub})";
  const query = `MATCH (:Depot {id: 1})<-[:AT]-(l:Load) ${CONTROL ? "WHERE l.until > timestamp()" : ""} RETURN l.id`;
  await define(node, {
    open: { query },
    me: { query: "RETURN $auth.sub" },
    loads: { label: "Load", visible: CONTROL ? owns : `${owns} AND this.until > timestamp()` },
  });
  const backEnd = await signIn(node, "write");
  const load = (id, user, until) => [
    { put: ["Load", id], set: { until } },
    { link: [["Load", id], "AT", ["Depot", 1]] },
    { link: [["User", user], "OWNS", ["Load", id]] },
  ];
  await backEnd.must([{ put: ["Depot", 1] }, { put: ["User", "ann"] }, { put: ["User", "bob"] }]);
  await backEnd.load(20, (i) => load(i, "ann", Date.now() + 3_600_000));

  const ann = await signIn(node, "console", "ann");
  const group = await ann.watchNamed("open", {}).ready;
  const newest = () => ann.ask({ op: "query", members: { m: { name: "me" } } });
  const secret = Date.now() + 4000;
  const { revision, time } = await backEnd.must(load("hidden", "bob", secret));
  if (time >= secret || group.rows?.m.length !== 20) throw Error("the scene is broken");
  await sleep(secret + 3000 - Date.now());
  const seen = await newest();
  log({ secret, rows: group.rows.m.length, newRevisions: seen.revision - revision });
  if (seen.revision > revision)
    log(`Ann reads ${seen.time}, which is ${seen.time - secret} ms after it.`);
  return seen.revision === revision;
});
