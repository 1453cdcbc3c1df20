// One console keeps calling a named write that goes through its 20,000 loads. It takes all the log's time for Cypher, so another tenant's write,
// which goes through 800, gets `overloaded`.
// Good: the other tenant's writes all commit. CONTROL=1 has the first console call twice a second.
// Not in CI: which commits are refused depends on the machine's speed.
const {
  CONTROL,
  define,
  list,
  log,
  now,
  run,
  securedCluster,
  signIn,
  sleep,
  tally,
} = require("../lib");

run(async () => {
  const [node] = await securedCluster();
  const cypher = "MATCH (l:Load {carrier: $auth.carrier}) WHERE l.due < $now SET l.late = true";
  await define(node, { flag: { console: true, do: [{ cypher }] } });
  const load = (i) => ({
    put: ["Load", i],
    set: { carrier: i < 800 ? "acme" : "bolt", due: 100 + i },
  });
  await (await signIn(node, "write")).must(list(20800, load));
  const busy = await signIn(node, "console", "busy", { carrier: "bolt" });
  const other = await signIn(node, "console", "other", { carrier: "acme" });
  await other.call("flag", { now: 1 });
  const end = now() + 20000;
  let seq = 0;
  list(CONTROL ? 1 : 50, async () => {
    for (; now() < end; await sleep(CONTROL ? 500 : 0))
      await busy.call("flag", { now: 1 }, { writer: "page", seq: ++seq });
  });
  const outcomes = [];
  for (await sleep(2000); now() < end; await sleep(100))
    outcomes.push(await other.call("flag", { now: 1 }));
  log("the other tenant's writes got", tally(outcomes));
  return outcomes.every(({ op }) => op === "committed");
});
