// A console that may send its own queries calls a named write through a follower. Each has a short guard with another number written into it.
// The leader's cache of programs keeps a copy of all policies, here 40 KB, for each text, but counts only the text. It runs out of heap.
// Good: the leader stays up. CONTROL=1 passes the number as a parameter.
// Depends on timing.
// Not in CI: it takes a minute or more.
const {
  CONTROL,
  define,
  fate,
  leader,
  list,
  log,
  now,
  run,
  securedCluster,
  setting,
  signIn,
  sleep,
  tally,
  within,
} = require("../lib");

run(async () => {
  const voters = await securedCluster({ heap: setting("HEAP", "256m"), voters: 3 });
  const n = await leader(voters);
  const follower = voters.find((v) => v !== n);
  const regions = JSON.stringify(list(20, (i) => `Łódź-${i}`));
  const names = { ping: { console: true, do: [{ put: ["Ping", 1] }] } };
  for (let i = 0; i < 160; i++)
    names[`policy${i}`] = {
      label: `Kind${i}`,
      visible: `this.tenant = $auth.tenant AND this.region IN ${regions}`,
    };
  await define(n, names);
  const c = await signIn(follower, "console", "ann", { tenant: "bolt", abreast_queries: true });
  const all = [];
  const end = now() + 100000;
  let next = 0;
  await Promise.all(
    list(4, async () => {
      while (next < 9000 && !c.closed && now() < end) {
        const i = next++;
        const guard = CONTROL ? { some: "RETURN $i", params: { i } } : { some: `RETURN ${i}` };
        all.push(await within(30, c.call("ping", {}, { if: [guard] })));
      }
    }),
  );
  await sleep(1000);
  log(`after ${all.length} calls the leader ${fate(n)}; they got`, tally(all));
  return n.up;
});
