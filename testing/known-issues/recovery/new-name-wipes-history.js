// Once 16,384 property names are unused, the next new name makes every node forget all history before the revision that
// freed them, whatever --history-seconds says. Here a vertex that served as a map of 20,000 keys is deleted, and the next
// commit sets a property that is new. Revisions a second old are then `compacted` on all three voters, and a change feed
// that was fully caught up ends for good, so its mirror is lost. With REFUSED=1, that next commit is itself refused.
// Good: reads `at` work for the promised time, and the feed goes on. CONTROL=1 sets a property name that is known.
const { run, cluster, connect, log, E, sleep } = require("../lib/harness");
run(async () => {
  const voters = await cluster({
    voters: 3,
    java: "-Xmx512m -XX:ActiveProcessorCount=2",
    args: ["--graph-mib", "256", "--history-seconds", "3600"],
  });
  const c = await connect();
  await c.must([{ put: ["Truck", 1], set: { km: 1 } }]);
  const before = await c.must([
    {
      put: ["Scans", "monday"],
      set: Object.fromEntries([...Array(20000).keys()].map((i) => [`parcel-${i}`, true])),
    },
  ]);
  const follow = async (port, after) => {
    const f = await connect(port);
    const feed = { at: after };
    f.ws.on("message", (b) => {
      const m = JSON.parse(b);
      if (m.op === "changed") feed.at = m.revisions.at(-1).revision;
      if (m.op === "error") feed.ended = m.code;
    });
    f.send({ op: "changes", id: 900, after });
    await sleep(1000);
    return feed;
  };
  const live = await follow(voters[0].port, before.revision);
  const next = [
    { put: ["Truck", 1], set: { [E("CONTROL", 0) ? "km" : "colour"]: 2 } },
    ...(E("REFUSED", 0) ? [{ link: [["Truck", 1], "AT", ["Depot", "none"]] }] : []),
  ];
  const answers = await Promise.all([c.commit([{ delete: ["Scans", "monday"] }]), c.commit(next)]);
  log(
    "the two commits:",
    answers.map((a) => a.code ?? a.op),
  );
  await sleep(1500);
  log("the feed that was caught up:", live);
  let compacted = 0;
  for (const v of voters) {
    const read = await (await connect(v.port)).read(
      "MATCH (t:Truck) RETURN t.km",
      {},
      { at: before.revision },
    );
    const resumed = await follow(v.port, before.revision);
    log(
      v.url,
      "read at",
      before.revision,
      ":",
      read.message ?? read,
      "; feed after it:",
      resumed.ended ?? "goes on",
    );
    compacted += read.code === "compacted" || resumed.ended === "compacted" ? 1 : 0;
  }
  log({ liveFeedEnded: live.ended ?? false, votersThatLostHistory: compacted });
  return compacted === 0 && !live.ended;
});
