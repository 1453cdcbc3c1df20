// A React page has a panel for which the node never has room. Another panel's query ends the group, and within a second the waiting panel's parameter changes.
// The page waits for that panel, so the good one stays stale for good. Good: the good panel is live again. CONTROL=1 keeps the parameter.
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
  let suffix = "";
  const members = () =>
    Object.fromEntries(
      Array.from({ length: 12 }, (_, k) => [`m${k}`, { query, params: { k: `${k}${suffix}` } }]),
    );
  function Large() {
    const { state, error } = useGroup(members());
    seen.large = error?.code ?? (state ? "shown" : "loading");
    return null;
  }
  const page = (...all) =>
    h(
      GroupProvider,
      { client },
      all.map((c) => h(c, { key: c.name })),
    );
  const large = [Large];
  const root = create(page(Good, Faulty));
  if (!(await until(() => seen.good?.live, 10000))) throw Error("the page was never live");
  root.update(page(Good, Faulty, ...large));
  await sleep(4000);
  await w.must([{ put: ["K", 1], set: { n: 2 } }]);
  if (!(await until(() => seen.good.n === 2, 10000)) || (large.length && seen.large !== "loading"))
    throw Error(`the scene is broken: ${JSON.stringify(seen)}`);
  log("before", seen);
  await w.must([{ put: ["P", 1], set: { v: "1" } }]);
  if (!(await until(() => !seen.good.live, 10000))) throw Error("the group did not end");
  if (!E("CONTROL", 0)) suffix = "b";
  root.update(page(Good, ...large));
  await w.must([{ put: ["K", 1], set: { n: 3 } }]);
  const isLive = await until(() => seen.good.live && seen.good.n === 3, 25000);
  log("after", seen, `${(await node.metrics()).groups} groups`);
  return isLive;
});
