// The leader decides a long guard with a group of its own, which counts against --max-groups. Once consoles have filled the leader, every
// commit with a long guard gets `overloaded` for as long as they stay, through any node, though the cluster is idle and the others have room.
// Good: the commit is decided. CONTROL=1 leaves one place free on the leader.
// Depends on timing.
const { cluster, connect, run, sleep, now, log, E } = require("../lib/harness");
run(async () => {
  const ns = await cluster({ voters: 3, java: "-Xmx512m", args: ["--max-groups", "20"] });
  const roles = await Promise.all(
    ns.map(async (n) => (await (await fetch(`${n.url}/v1/status`)).json()).role),
  );
  const leader = await connect(ns[roles.indexOf("leader")].port);
  const c = await connect(ns[roles.indexOf("follower")].port);
  await c.load(20000, (i) => ({ put: ["Shift", i], set: { start: i, end: i + 1 } }));
  for (let i = 0; i < 20 - E("CONTROL", 0); i++)
    await leader.watch("MATCH (s:Shift {id: $i}) RETURN s.start", { i }).ready;
  let r;
  let tries = 0;
  const t0 = now();
  do {
    tries++;
    r = await c.commit([{ put: ["Shift", "new"] }], {
      writer: "w",
      seq: 1,
      if: [
        {
          none: "MATCH (s:Shift) WHERE s.start < $e AND $s < s.end RETURN s",
          params: { s: -5, e: -1 },
        },
      ],
    });
    await sleep(r.retry_after_ms ?? 0);
  } while (r.code === "overloaded" && now() - t0 < 30000);
  log(`after ${tries} tries in ${Math.round(now() - t0)} ms:`, r);
  return r.op === "committed";
});
