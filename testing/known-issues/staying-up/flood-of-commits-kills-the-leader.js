// Writers send large commits to every voter, faster than the cluster can log them, and the leader exits with OutOfMemoryError.
// Its queues are bounded, but no one total counts a commit's copies, such as those for each follower and those still arriving from other nodes.
// Good: commits wait or get `overloaded`, and every voter stays up. CONTROL=1 sends the same commits one at a time.
// It takes commits near the largest that the heap accepts. It has not shown with KB=8000, or with HEAP=384m or more and KB=15000.
// Depends on timing.
const { run, log, E, cluster, connect, sleep, now } = require("../lib/harness");

run(async () => {
  const voters = await cluster({
    voters: E("VOTERS", 5),
    java: `-Xmx${E("HEAP", "256m")} -XX:ActiveProcessorCount=${E("CORES", 2)}`,
    args: ["--graph-mib", "256", "--history-mib", "64"],
  });
  const text = "x".repeat(E("KB", 10500) * 1000);
  const answers = {};
  const end = now() + E("SECS", 30) * 1000;
  const write = async (voter, id) => {
    const c = await connect(voter.port);
    for (let i = 0; now() < end && voters.every((v) => v.up); i++) {
      const r = await c.commit([
        { put: ["Document", id % 4], set: { version: i, text: i + text } },
      ]);
      answers[r.code ?? r.op] = (answers[r.code ?? r.op] ?? 0) + 1;
      if (r.code) await sleep(r.retry_after_ms ?? 100);
    }
  };
  const writers = E("CONTROL", 0) ? 1 : E("WRITERS", 20);
  const all = Array.from({ length: writers }, (_, i) => write(voters[i % voters.length], i));
  await Promise.race([Promise.all(all), ...voters.map((v) => v.gone)]);
  await sleep(2000);
  log("answers:", answers);
  const dead = voters.filter((v) => !v.up);
  for (const v of dead) log(`${v.url} exited with ${v.exit}:\n${v.tail(3)}`);
  if (dead.some((v) => !v.tail(3).includes("OutOfMemoryError"))) throw Error("another cause");
  return dead.length === 0;
});
