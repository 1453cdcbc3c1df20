// A panel for which the node has no room has just been mounted, and the node has not yet refused it, when another panel's query ends the group.
// No parameter changes. Good: the good panel is live again. CONTROL=1 lets the node refuse the panel once before the group ends.
// Depends on timing.
const { run, log, E, cluster, connect: raw, sleep } = require("../lib/harness");
const { js, until } = require("../lib/clients");
const home = require("node:path").resolve(process.argv[4]);
const need = require("node:module").createRequire(`${home}/package.json`);
run(async () => {
  const [node] = await cluster({ java: "-Xmx512m -XX:ActiveProcessorCount=4" });
  const w = await raw();
  await w.load(300, (i) => ({ put: ["Doc", i], set: { text: `${i}`.padEnd(100000, "x") } }), 30);
  await w.must([{ put: ["K", 1], set: { n: 1 } }]);
  const { connect } = await js();
  const { GroupProvider, useQuery, useGroup } = await import(`${home}/src/react.js`);
  const [h, { create }] = [need("react").createElement, need("react-test-renderer")];
  const client = connect(node.url);
  const seen = {};
  function Good() {
    const { rows, live } = useQuery("MATCH (k:K) RETURN k.n AS n");
    seen.good = { n: rows?.[0].n, live };
    return null;
  }
  function Faulty() {
    seen.faulty = useQuery("MATCH (p:P) RETURN {`$int`: p.v} AS v").error?.code;
    return null;
  }
  const query = "MATCH (d:Doc) WITH d.text + $k AS t ORDER BY t LIMIT 250 RETURN sum(size(t))";
  const members = Object.fromEntries(
    Array.from({ length: 12 }, (_, k) => [`m${k}`, { query, params: { k: `${k}` } }]),
  );
  function Large() {
    const { state, error } = useGroup(members);
    seen.large = error?.code ?? (state ? "shown" : "loading");
    return null;
  }
  const page = (...all) =>
    h(
      GroupProvider,
      { client },
      all.map((c) => h(c, { key: c.name })),
    );
  const root = create(page(Good, Faulty));
  if (!(await until(() => seen.good?.live, 10000))) throw Error("the page was never live");
  root.update(page(Good, Faulty, Large));
  await sleep(E("CONTROL", 0) ? 5000 : 30);
  await w.must([{ put: ["P", 1], set: { v: "1" } }]);
  if (!(await until(() => !seen.good.live, 10000))) throw Error("the group did not end");
  root.update(page(Good, Large));
  await w.must([{ put: ["K", 1], set: { n: 3 } }]);
  const isLive = await until(() => seen.good.live && seen.good.n === 3, 25000);
  log("after", seen);
  return isLive;
});
