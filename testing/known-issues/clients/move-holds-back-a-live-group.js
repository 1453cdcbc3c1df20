// A console is asked to move to its zone's node while it opens slow panels. It takes the close of the old connection for a node that its
// modify has killed, and keeps the group stale for 10 s. Right: it is stale for under 6 s. CONTROL=1 opens cheap panels.
// Not in CI: it needs quiet cores.
const {
  CONTROL,
  cluster,
  connect,
  jsClient,
  list,
  log,
  now,
  run,
  startNode,
  until,
} = require("../lib");

const SLOW =
  "MATCH (t:Truck) RETURN sum(reduce(s = $salt, i IN range(1, 1000) | s + sin(i * t.x)))";

run(async () => {
  const [voter] = await cluster({ args: ["--zone", "a"] });
  await (await connect()).load(2000, (i) => ({ put: ["Truck", i], set: { x: i } }));
  const client = (await jsClient()).connect(voter.url, { zone: "b" });
  let [staleMs, staleAt] = [0, undefined];
  const group = client.watch(
    { fleet: { query: "MATCH (t:Truck) RETURN count(t)" } },
    ({ live }) => {
      if (live && staleAt) staleMs += now() - staleAt;
      staleAt = live ? undefined : (staleAt ?? now());
    },
  );
  await group.sync();
  async function openAndClose(query, count) {
    const began = now();
    const set = Object.fromEntries(
      list(count, (i) => [`p${i}`, { query, params: { salt: Math.random() } }]),
    );
    await group.modify({ set });
    await group.modify({ drop: Object.keys(set) });
    return now() - began;
  }
  let count = 2;
  while (Math.min(await openAndClose(SLOW, count), await openAndClose(SLOW, count)) < 1500)
    count *= 2;

  staleMs = 0;
  startNode(1, [0], { args: ["--zone", "b"] });
  while (client.node === voter.url) await openAndClose(CONTROL ? "RETURN $salt" : SLOW, count);
  await until(() => group.state.live, 60000, "the group to be live");
  log(`the group was stale for ${Math.round(staleMs)} ms`);
  return staleMs < 6000;
});
