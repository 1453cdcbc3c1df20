// One writer sends commits of 15 MB, one at a time. Two followers of five pause while ten commits apply, and the leader exits with OutOfMemoryError.
// It keeps up to eight appends for each follower, each with copies of its own, whatever their size and its heap.
// Good: the leader stays up, and commits go on. CONTROL=1 pauses nobody. PAUSED=1 shows it too.
// Depends on timing.
const { run, log, E, cluster, connect, sleep, now } = require("../lib/harness");

run(async () => {
  const voters = await cluster({
    voters: 5,
    java: `-Xmx${E("HEAP", "512m")} -XX:ActiveProcessorCount=${E("CORES", 2)}`,
    args: ["--graph-mib", "1024", "--history-mib", "64"],
  });
  const roleOf = async (v) => (await (await fetch(`${v.url}/v1/status`)).json()).role;
  const leader = voters[(await Promise.all(voters.map(roleOf))).indexOf("leader")];
  const paused = voters.filter((v) => v !== leader).slice(0, E("CONTROL", 0) ? 0 : E("PAUSED", 2));
  const text = "x".repeat(E("KB", 15000) * 1000);
  const answers = { committed: 0 };
  const end = now() + E("SECS", 45) * 1000;
  const goesOn = () => now() < end && voters.every((v) => v.up);
  const write = async () => {
    const c = await connect(leader.port);
    for (let i = 0; goesOn(); i++) {
      const r = await c.commit([{ put: ["Document", 1], set: { text: i + text } }]);
      answers[r.code ?? r.op] = (answers[r.code ?? r.op] ?? 0) + 1;
      if (r.code) await sleep(100);
    }
  };
  const writing = write();
  while (goesOn()) {
    await sleep(1500);
    for (const v of paused) v.p.kill("SIGSTOP");
    const before = answers.committed;
    while (goesOn() && answers.committed < before + 10) await sleep(50);
    for (const v of paused) v.p.kill("SIGCONT");
  }
  await writing;
  await sleep(1000);
  log("answers:", answers);
  const dead = voters.filter((v) => !v.up);
  for (const v of dead) log(`${v === leader ? "the leader" : "a follower"} exited: ${v.tail(1)}`);
  if (dead.some((v) => !v.tail(3).includes("OutOfMemoryError"))) throw Error("another cause");
  return dead.length === 0;
});
