// Under `ulimit -d`, the launcher still sizes the heap by the machine, so the JVM dies before the node has refused a group.
// Right: it refuses groups, and goes on. CONTROL=1 sets the heap to 40% of the limit.
// Not in CI: it needs a machine with 16 GiB, and takes 3.
const { CONTROL, cluster, connect, fate, log, run, within } = require("../lib");

run(async () => {
  const java = `-XX:ActiveProcessorCount=3 -Xms64m ${CONTROL ? "-Xmx1228m" : ""}`;
  const [n] = await cluster({ java, shell: "ulimit -d 3145728; ulimit -f 100000000" });
  await (await connect()).load(20000, (i) => ({
    put: ["Load", i],
    set: { note: "n".repeat(200) + i },
  }));
  const query = "MATCH (l:Load) WITH l.note + $i AS note RETURN note ORDER BY note SKIP 19990";
  for (let i = 0; i < 800; i++) {
    const c = await connect().catch(() => null);
    if (!c || (await c.watch(query, { i: `x${i}` }).ready).error) break;
  }
  await within(3, n.gone);
  log(`the node ${fate(n)}`);
  return n.up;
});
